# Telling a lost write from a stale read

## Problem

The released version had three partial rules: on one node, any read after a kill that lacked a write; on several, a list with
a later append; and exit code 3 if 98% of the reads after a put or delete were stale. They were wrong in both directions.

- PostgreSQL at read committed got a `lost-commit` in 20 of 20 replays: a `FOR UPDATE` that waits behind `DELETE; INSERT`
  returns no row. So did a durable store whose read-only snapshots lag by 1 s.
- At read committed, these passed: three nodes that lose everything at a kill, a recovery that drops overwrites, half of all
  commits dropped on a target without `append`, and 90% of the deletes ignored.

No finite history separates loss from lag without an assumption about lag. The design question was which to make.

## Options, judged by argument

| evidence | a correct target that it accuses |
| --- | --- |
| the write is still missing after a wait | any whose snapshots lag longer than the wait, or by a number of commits |
| the reader sees a later write | shards that lag separately; multi-leader replication |
| both, with the later write through the writer's node | a shard that lags longer than the wait |
| the same, and the search first waits until 64 new keys are all visible | a lag above 2 s that spares new keys, such as a cache; a shard that lags over 10 s |

The third is the checker's rule and the fourth is what a run does. A case keeps only the third, since 1-minimality removes 63 keys.

- A plain `sleep` as the wait would have given old histories a new meaning, and the shrinker shortens sleeps. Hence `quiesce`.
- Only the first transaction after the period counts. Otherwise the workload's own later reads could prove a loss during an
  audit that was still waiting for a shard.
- A build that drops every commit after its restart never shows a later write. It needed the variant without a witness, at 10 s.
- Always waiting for `statement_timeout` was rejected: the first runs of a campaign take 50 ms, and each would have waited 10 s.

## Cost

An audit with its own writes of each verb in every run was rejected. It costs statements, and misses a loss that needs a trigger.
The workload's final reads already show which writes are missing, so the end of a run adds no statement unless one is. Looking
takes 40 ms warm and 290 ms cold on 500,000 operations, beside 400 to 1,900 ms for their check, on loaded cores. A build that already has
sightings waits in one run of eight, and confirmations after recoveries back off by a factor of 4.

Replays are the real price. Accelerated ones skip the period; a label needs 20 fresh ones, which is 40 s of waiting. With half of all commits
dropped, a case needs one dropped and one kept commit, so it is flaky, and the first version was still draining after 8 minutes.

Single campaigns on three loaded cores, with Python stores unless named:

| build | exit code | first finding, case |
| --- | --- | --- |
| 90% of the deletes ignored | 1 | 5 s, 30 s; 8 s, 108 s beside another campaign and a build |
| half of the commits dropped | 1 | 7 s, 171 s, flaky |
| one node loses everything | 1 | 5 s, 72 s |
| three nodes lose everything, or overwrites | 1 | within 20 s |
| read-only snapshots lag 1 s, or all lag 3 s; 144 and 186 kills | 0 | |
| PostgreSQL 18.6 at read committed; 470 kills and 124 pauses | 0 | |

With the audit only at the end of a run, the three-node builds gave exit code 3 in three of four short campaigns. The audit after
each recovery is therefore needed too.

## Not proved

A lost blind delete: without a row count it may have found no row in a stale snapshot. A lost blind put over another node's
write: Lamport clocks may order them either way. Real-time models prove both from one read.

A stored case of the old rule would replay without an anomaly, and be called fixed. Its replays therefore append the new steps.
