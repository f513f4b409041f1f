# Reusing a recovered cluster, and reaching more states in each outage

## Problem

Campaigns published 46% of the reserved bugs in 3 minutes, and drains with kills timed out. With the 12 development bugs of
`replicated` on, 0ae82754 published 5 cases in 3 minutes on 6 cores, and had ended 11 reductions after 140 s. All figures
here are single runs on a 32-core machine whose other cores were busy. They are not comparable with those of
[fault-measurement.md](fault-measurement.md), from dedicated 8-core machines.

The profile: 24% idle, 12% worker, 10% coordinators and `run`, and about half the target, mostly JVM starts and compilation. A
fresh replay costs roughly 1 core-second, and a case at least 29 of them. Eighteen cases alone would take half of the
1,080 core-seconds. The label and the check of 1-minimality must be fresh (P3, P5), so reuse cannot remove that cost.

## Reduction

| change | effect |
| --- | --- |
| end the faults, reconnect, await a commit on each node, then RESET | 5 cases hit in 53 of 55 replays on a used cluster. Wall time stayed at 1 to 2 s, which is the target's timeouts |
| slots follow the load every 2 s, aiming at 90% | 6 slots became 7 to 10, and the load about 90% instead of 76%. The guess of four slots for each core was wrong: cold JVMs compute |
| dense cuts at the first attempt, since replays seemed cheap | 3 reductions in 75 s; reverted |
| node merges on the reused cluster, and optional removals capped by measured time | 30 to 46 fresh replays for a case, median 34, instead of 39 to 45 |
| reuse for one node too, with a fresh replay at the end | 2.4, 3.3, 1.7, 2.0 s instead of 3.2, 5.0, 1.5, 1.8; rejected, since recovery reads earlier replays' files |
| six times the budget for further samples too (30d0ab59) | no further development bug; `durable` reached 1,183 kills and 8 cases, against 1,680 and 11 without it; reverted |
| one reduction for failing cuts that differ only in names | at most 5 of 57 reductions on `durable` were served by it. A copy of a finding should cost 2 to 4 replays instead of about 16; the drain under the upload load was not repeated here |
| a cut with doubled waits, rotated nodes, or the readers of cited keys; one replay without all uncited keys | not measured alone |

The first, second and fourth rows and the new rounds gave 30 reductions and 7 cases in the campaign above; by reading, they show 6 bugs.

A cut must hit twice on a reused cluster, because its own partition can move the leader; otherwise the reduction is fresh.
An independent review found that recordings of reused clusters were saved as checkpoints, against P5. Only fresh ones are now.

The queue keeps its flag for faults. Measured cost cannot replace it: ordinary reductions take 2 to 4 core-seconds on a loaded
machine, and those with faults 3 to 10. Several candidates on disjoint keys in one outage were not built. Most candidates differ in
their faults, and new keys can move to other shards.

## Sighting or shrinking

Seven development bugs were reduced or published in these campaigns, so a miss of one is a shortage of replays. The other five
were lost at the sighting: one slot runs an outage every 3 s. Runs with a sighting, with one bug on:

| bug | before; 75 s, a third of a core | brief outages, raced commits, workload during outages; the same | the changes below; 60 s, one shared core |
| --- | --- | --- | --- |
| `follower-validation` | 0 | 0 | 2 |
| `unflushed-log-tail` | 0 | 0 | 1 |
| `unilateral-abort` | 0 | 0 | 1 |
| `read-locks-lost` | 0 | 0 | 0 |
| `snapshot-omits-locks` | 0 | 0 | 0 |

The last column had twice the statements, so part of its gain may be chance. It adds readers that span the updates on a lagging
node, the restart of a bare majority, and restarts while stalled commits are undecided. These were designed from the development bugs'
scripts.

## Reserved bugs

They were not read, and were run only after the search was final. The budget was reverted after the first two runs.

| engine | budget for samples | cases | pending | development | reserved (s) |
| --- | --- | --- | --- | --- | --- |
| `replicated` | six times | 9 | 194 | 4 | 21 (105) |
| `durable` | six times | 8 | 76 | 5 | 15 (30) |
| `durable` | ordinary | 11 | 108 | 5 | 14 (137), 15 (43) |
| `replicated`, partly beside a build | ordinary | 6 | 198 | 4 | 17 (63) |

That is 5 of 18, and **no gain is shown**; the earlier build was not run on the reserved bugs on this machine. Three of the cases
of each `replicated` run needed no fault, and took the first minute. Four cases reproduced with no single bug. Two of those were
replayed on the correct engine, and are absent there.

## Controls

MongoDB with `w=1` (0aa9aae3) published a lost update of 4 operations, 20 of 20, within 7 minutes 49 s. A fresh replay takes 12 s.
Its sparse cuts first missed, probably because the omitted blocked statements had supplied the time for an election; hence the
cut with doubled waits. etcd with local reads published no case within 3.5 minutes on 2 cores, and two flaky ones on 4. Its first
leader is random. Widening a flaky stall to the isolation of a whole node is the next thing to try.
