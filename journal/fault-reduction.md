# From a sandboxed fault sighting to its case

## Problem

A campaign on `replicated` with all 18 bugs, 150 s on 4 cores of a busy machine, with a log of every replay and its caller:

| slot-seconds | reused instances | snapshots |
| --- | ---: | ---: |
| sandboxed runs with faults | 32 | 28 |
| preemption runs | 45 | 34 |
| native runs | 35 | 30 |
| triage | 148 | 163 |
| jobs on findings | 524 | 378 |
| faults injected without preemptions | 42 | 67 |

Runs with faults got 4% of the time, and three of the bugs, which need no fault, took over half. A few native runs gave 800 of their sightings, against 44 of sandboxed
runs, and each of their native cases needed about 45 starts of a cluster.

## Changes

| change | own effect |
| --- | --- |
| On a cluster, one run in 12 is native instead of one in 4, and triage gets 1.5 times the time of fuzzing instead of 4 | 172 faults instead of 67 |
| No rotation over the nodes for an exact schedule | one reduction took 23 s instead of 74 s, since each miss had run 12 times |
| The last slice is the history, which is known to fail, and one seed suffices | a finding whose narrow slices all pass is reduced, where it was "not reproduced" |
| A first slice without tasks, failed probes for a leader and uncited reads; no second replay of a hit | 3 fewer replays of 0.6 s |
| Stalls that end at once are removed together, and then faults that start together | 17 replays instead of 30 for the faults of one finding |
| The probes of the build use the finding's seed, and so its snapshot | 2.2 s instead of 7.8 s |
| The measurement of a failover waits with growing timeouts | a replay without a failover waited 12.5 virtual seconds, or 1.2 s; not measured again |
| An exact hit is a checkpoint without another replay | 24 s of one campaign |
| The removals of a case run side by side, under 2 or 3 seeds | they had run one at a time, and the case's own seed twice |
| The test for needed probes precedes the label, and removes its sleeps first | one such case had held the only slot for first cases for 97 s |

## Bugs that share a cause

`isolated-leader-reads` and `read-before-term-commit` both give a stale read that needs an unreachable node and a read during the fault, so the second was a duplicate.
They differ in whether the commit precedes the fault. In the group's key, that position would split every bug that permits both. It is in the variant instead, which gets a case
of its own, and among the conditions by which triage explains a sighting.

## Groups of one bug

Ten bugs of `replicated`, each alone for 30 s on 8 idle cores, had 19 groups. These were the reasons, each now removed by its own rule:

| second group | rule |
| --- | --- |
| a kill, where an unreachable node suffices; a power loss, where a kill does | The reduction replaces each fault by a weaker one. |
| "missed read conflict", where one commit of a cycle was lost | The classification reads all written keys after the recovery, and takes an incorrect read for the symptom. |
| "a read during the fault", where the blocked read only prolonged the fault | A second edit ends the fault 3 s later. |
| "an append", "a scan" or "the task gc" outside the symptom, which supplied time or messages | Such a statement is no condition, and a sleep of 5 ms may replace a task. |
| "a kill and a sync error" beside "a sync error" (on the native engine) | A kill is not in the key beside a fault that includes one. |
| a crash without a report, once for each feature that started the interrupted flush (the same) | Its key has only the faults. |
| an anomaly without a phenomenon, where two writers overlapped (on `durable`) | The reduction serializes the transactions between faults. |

A lost write also showed again at each later read of its key: one run gave 114 sightings of a few writes. The later ones lie behind unrelated outages, so their narrow slices pass,
and 13 were still waiting after a drain of 60 s. A sandboxed run with faults now reports one sighting for each key.

## Native findings

Runs are native while the check of the sandbox is pending. On 16 workers with one slot each, that gave four native cases, with labels of up to 82 replays, and a drain of 227 s. The first
attempt at such a finding now replays its slices in the sandbox, and continues there after a hit.

## Results

Idle machine, 8 cores, before and after the rules for groups, the single sighting of a key and the cheaper classification. Both columns have snapshots and the changes of the first table.

| | d75c6f87 | c16b150c |
| --- | --- | --- |
| all 18 bugs: with a case in 3 minutes; after 60 s of drain | 6 and 4; 7 and 8 | 9 and 9; 10 and 11 |
| one bug: first case, median | 40 s | 36 s |
| one bug: drains that took the whole 60 s | 4 of 10 | 2 of 11 |
| groups for each bug | 1.9 | 1.3 |

Other changes landed between the two commits, so the gain is not that of these alone.

## What remains

- **The first case.** The first finding arrives after about 10 s, of which the start of the farm, the check of the sandbox and the first snapshot take most. Its case takes about 20 s more,
  in stages that follow each other: reduction 3 to 5 s, classification 3, simplification 2, removals 2, probes 2, label 4 to 10, other seeds 2 to 6. The last four could run at once.
- **All bugs.** A case costs 25 to 30 core-seconds, half of it for ten real starts, and a reduction about 8. Sixteen cases fit into 3 minutes only if few duplicates are reduced.
  `read-locks-lost`, `snapshot-omits-locks`, `unflushed-log-tail` and `lease-counts-ticks` had at most one run with a sighting in 120 core-seconds alone, so the search loses them. No stage was
  determined for the other missed bugs.
- **Weakening misses.** `read-before-term-commit` and `received-rows-ignored` still had groups with a kill beside those with an unreachable node.
- **etcd.** Its local reads are stale without a fault too, under some seeds. Those findings get three or four groups, and the first replays of each slot took 2.5 to 7 s.
- **MongoDB.** At f06d5fb0 a thread spun while its snapshot was verified, so each replay was a start, and took 5 to 33 s.
