# Proving lost and partial commits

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

The last was chosen. Its remaining gap needs a replica of one shard to lag across a whole restart while another does not.
At `snapshot-isolation` and above the rounds also update each key, so a loss is an ordinary `lost-update` cycle there.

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
