# Proving lost and partial commits

The rules for `lost-commit` below were replaced; see lost-writes.md.

## Problem

With `kill` listed, an acknowledged commit must survive under every model. The checker saw a lost commit only as a cycle
with a real-time edge, so only under two models. It saw no partial commit of a transaction that a kill interrupted,
because a transaction with an unknown outcome is never a vertex.

## Options for a lost commit

A read after a kill that lacks the write is not enough among several nodes: a model without real-time order permits a
lagging replica. These were judged by argument, against designs of correct databases; none but the last was built.

| rule | a correct database that it would accuse |
| --- | --- |
| real-time edges across each kill | any with follower reads |
| the reader also overwrites the key | follower reads at `read-committed`, where a lost update is legal |
| the reader is on the node that acknowledged | a driver that writes to the primary and reads its local secondary |
| the reader has seen a write from after the kill | multi-leader replication, whose backlogs arrive in any order |
| one node: any read. Several: the writer's node, and a write from after the kill | shards with separately lagging replicas behind each node, at `read-committed` |

The last was built first, and then withdrawn. Its gap is not confined to `read-committed`: snapshot isolation and
serializability also let a snapshot hold a later write of one shard and lack an earlier one of another, as with skewed clocks.

Among several nodes the witness is now on the same key: the list lacks the acknowledged append, and has one that was sent through
the writer's node after the kill. This assumes only what `lost-append` does, that one node applies a key's appends in order. The
audit updates each key before it reads, so the loss of a register that its writer had read is a `lost-update` cycle. The price:
without real-time order, a lost blind `PUT` on several nodes is not reported, nor is any lost register write at `read-committed`.
Both histories are also those of a lagging replica.

The checker learns the node count from the steps. A run on several nodes therefore starts with an unused connection to the
last node, and the shrinker keeps that step as long as a kill remains. Without it, moving all sessions to node 1 would
switch to the rule for one node.

## Unknown outcomes

Making an observed unknown transaction a vertex would find the most, but a cycle's transactions must be known to have
committed. `partial-commit` and `vanished-write` cite no cycle and hold for both outcomes: had the writer aborted, the
cited read of its write would be an aborted read.

## Test

`RecoveryOracleTest` compares the checker with a search over every outcome and commit time of the unknown transactions, on
1,500 serial runs for each of three defects and for none, under every model. No valid run is accused, every proof passes
the verifier, and at least 80% of the invalid runs are proved under the expected name. Blind deletes and keys that an unknown
transaction may have deleted are not proved. The runs have one node; the rule for several has example tests only.
