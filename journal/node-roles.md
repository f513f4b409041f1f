# Naming nodes by role

## Problem

A case named nodes by number, so on a cluster with a random leader its fault hit the right node in one replay of three. The
replicated stand-in hid this, because node I led shard I. It now has `--election single` and `sharded`.

With `single`, one bug on, 4 cores and 90 s, 2ad86e63 sighted 6 of 6 bugs and published none. Builds ran on the same cores during
parts of those campaigns. All figures here are single runs on a shared 32-core machine, whose load rose from 20 to 68 between the first
and the last.

## Recognizing the leader

| rule | result |
| --- | --- |
| commit a large value through each node; the first peer that receives it gets a vote | not built: with two connected nodes, as after a failover, the votes always tie |
| the leader sends the data in every commit, and does not receive it in its own | chosen. It worked on the stand-in, etcd and MongoDB. The second condition is meant for chained replication |
| 16 keys of 1 KiB instead of one of 16 KiB | chosen, since one key would always show the leader of its shard |
| 11 KiB on a link count as the data | the sharded stand-in often showed a leader, probably since two of three shards hold 11 keys. Now 12 KiB; not measured again |

## Recording and replay

The role is a step of its own, so that hashes of schedules include it. Its JSON form is `await-recovery` with a further field, so a plain client
still runs the case. It is never a unit of reduction, since its removal would succeed in a third of the attempts.

The first permutation is undone in the recording, so that the reducer sees stable numbers. A later exchange is not undone, because the checker
reasons about the node of a session.

The wrong guess was that renumbering would suffice. Two things defeat it:

- A read that is sent during an election has already chosen its node. `read-before-term-commit` hit in about half of the replays, and had no
  case after 90 and 100 s. A replay now repeats itself on new keys if another node wins and its replies differ. The bug then had a case after 80 s, with
  28 of 29 hits and at most six attempts; the limit is now eight.
- 1-minimality turns the isolation of a leader into a partial partition, because one of its four stalls can be removed in some replays. Such
  a replay is repeated too. `isolated-leader-reads` is sighted within 8 s, but **had no case in five campaigns of 90 to 150 s**; the last had reached its
  label. Treating a partition as one fault would solve this, but changes what 1-minimal promises, and was not done.

A repetition in every replay of a cluster without a leader was rejected without a trial: most replays of a reduction are misses, and each
would run all repetitions, also where roles are fixed. The reducer adds a rotation only to a slice that misses, or a case that is flaky.
Rotations have a test on real processes, but were not measured on a real database. Copies of the transactions on many keys within one outage would be
cheaper than repeated outages, and were not built.

## Time to a case that is not flaky, 4 cores

| | 2ad86e63 | roles alone (05c78dc2) | also the injector, the new reducer and triage |
| --- | --- | --- | --- |
| `ack-by-index` | none in 90 s | 45 s | none in 90 s; 58 s |
| `timeout-reported-aborted` | none in 90 s | 47 s | none in 90 s; 88 s |
| `follower-validation` | none in 90 s | | 23 s |
| `read-before-term-commit` | none in 90 s | | none in 90 s, sighted after a minute; 80 s |
| `retry-applied-twice` | none in 90 s | | none in 90 s |
| `isolated-leader-reads` | none in 90 s | | none in 150 s |

The last column comes from several commits, and mostly from a busier machine than the second. Its replay logs show further causes: several slots reduce
duplicates of one bug while its publication waits, and a removal that prevents the failover waits for every timeout.

etcd with local reads had a case after 87 s, and MongoDB with `w=1` after 438 s, both with 20 of 20 hits. An earlier MongoDB campaign had none in 400 s:
its finding was reduced after 110 s, but the publication got one fresh replay in 10 s.
