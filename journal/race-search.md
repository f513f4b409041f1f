# The held-out races, and what they showed about the search

All figures are from four cores of a busy machine. A case counts for a bug of the [native engine](yardstick-native-engine.md) if it replays with only that bug on, or
fails to replay without it. `background-2` duplicates a call in the commit path, so a case that needs it and one other bug counts for the other.

## The untuned figure

These two campaigns ran once, at 4ccea6d7 with default settings, before anyone who tuned the search had read the engine. **Every later figure on these bugs is tuned.**

| campaign of 4 minutes | bugs with a case | held-out ones | misses |
| --- | --- | --- | --- |
| the 15 race and background bugs without faults | 12 of 15 | `race-2`, `background-2`, `background-5`: 3 of 5 | `race-3`, `race-9`, `race-5` |
| the six disk bugs and `race-6`, with all four faults | 6 of 7 | `disk-3`, `disk-6`: 2 of 2 | `disk-4`, which the disk model hides |

That is 5 of the 7 held-out bugs. No case replayed on the correct engine. The first campaign was still draining after 3.5 minutes, on three native findings
of 1,300 to 80,000 operations that no replay reproduced, and was then stopped.

## Where the misses were lost

| miss | stage | evidence |
| --- | --- | --- |
| `race-3`, `race-9` | location never chosen | Both are data races. In 60 core-seconds, 120 of 2,750 preemptions were at a plain access, of over 1,100 such locations. 53 of them fell in two lines that parse requests. |
| `race-9`, once sighted | controls | Its crash was reported after 10 to 60 s. |
| eight short cases | job queue | Nothing was published for 150 s, then a case of 212 steps, and then these. Four slots run one first case at a time. |
| `race-5` | never generated | It needs two preemptions, in windows of two or three points. That is still so. |

A second engine, with two-phase locking and a write-back cache, was written to test the scenarios' shapes. Three of its six races were not sighted in 10 s, because no scenario
rolled back, and few suspended a woken waiter or let a timer fire after the resumption. Those three remain in `locking_server.cc`. The waiter's race seldom gives an
anomaly, so it now fails an assertion.

The JVM engine's `threaded-unregistered-snapshot` was **not observable**. Its reader finds that the old versions of both keys are gone. Without real-time order, which the
native engine's campaigns have and a default campaign lacks, that reader can precede the preload.

## Changes

| change | own gain |
| --- | --- |
| 35% of the attempts arm a few drawn plain accesses, and nothing else. A run samples races only for its first 20,000 hits. | 25 to 40 preemptions a second at plain accesses, instead of 2. `race-3`: none in 90 s before, and first sighted after 8 and 13 s. `race-9`: 1 in 90 s before, and 9 in 45 s. |
| A site at which another thread changed the operand during a suspension gets about ten times as many. | Not measured on an engine; it matters once each site has had several. |
| Breakpoints are removed by page. | 76,000 stops for removals instead of 321,000, of about a million in 48 s. The time gained was within the noise. |
| Rollbacks; the second transaction is armed if the first has blocked; a sleep before the final read | The locking engine's rollback and timer races: none in 10 s before, and then one in 0.3 and in 2 s. Its waiter's race: 8 in 48 s instead of 2. Ten rarer bugs of the native engine, together with the first row: 64 failing scenarios in 160 core-seconds instead of 51. |
| Without real-time order: a witness key that only the preload writes, and a preload and a final transaction that both read and write. A suspension runs tasks more often. | `threaded-unregistered-snapshot`: 10 sightings in 5,800 preemptions, instead of 1 in 18,000. Three background bugs of the native engine under `serializable`: 7 instead of 2 in 2,200, in two runs each. |
| A task can directly precede the suspended one. | SQLite 3.51.2's WAL reset: 11 failing runs in 24,000 preemptions, instead of 1 in 14,000 with all earlier rows. The idea came from that bug. |
| Short sleeps also estimate the cost of idle time, so that a short run has sleeps of minutes. | `background-2`: two failing runs in 3,200 preemptions, instead of none in 4,100. |
| The controls of a crash replay the last steps first. | 1.5 s instead of 18 s for a run of 11,000 steps. |
| A first case that is 15 s old lets another start beside it. | Shown only by its test. |
| Preemption runs get 50% instead of 30% of the time while no bug is known, on one node without faults. | By construction 1.7 times as many scenarios, and 0.7 times as many other runs. |

A lockset detector without knowledge of the allocator takes each reuse of a heap block for a race, so most of its sites are false. Drawing makes a false site cost one
scenario, and no longer a stop in every statement.

## What failed

- Reading a held lock's word only after a gap in the observation saved 6% of the time, but gave a wrong lock count where a replay arms one site.
- A writer that left one of the two keys unchanged, instead of a witness key, gave 3 sightings in 12,600 preemptions. Other writers overwrote that key.
- The first version of the shorter control still took 18 s, because it overlooked a crash that followed a long suspension.
- Runs with the drawn accesses had none for eight runs in a row, when no run had sampled yet. A run now samples if six drawn attempts miss.

## Where the time goes

One campaign with all 15 bugs, without the witness key and the higher share, in core-seconds of 960. It had a case for 13 bugs, and missed `race-5` and `background-4`.

| work | time | least possible |
| --- | --- | --- |
| scenario runs | 116 | the rest |
| other runs | 93 | |
| triage | 314 | about 50: a slice of each of 300 sightings, and one reduction for each bug. 137 of 157 reductions repeated a known cause. |
| reduce and publish jobs | 233 | about 45, at 3 s for each bug |
| labels of findings | 107 | 0 before the deadline; the drain would wait for them instead |
| the coordinators, the client and idle slots | about 100 | |

The repeated reductions are not all waste: `race-2` and `race-8` have windows in one function, and only a reduction tells them apart.

In a second campaign, long native findings that no replay reproduced took at least 130 s in reduce jobs, besides jobs that had not ended, and long sightings 170 s of
triage. That is the largest remaining waste. Nothing was changed about it.

A scenario takes 9 ms and about 220 stops. Its 33 steps alone need about 35 stops, its fillers' file calls 45, and the armed steps most of the rest.

## Tuned results

| default campaigns | result |
| --- | --- |
| the 15 bugs, 4 minutes, twice, before the estimate of idle time | 13 and 12. Both missed `race-5`; one missed `background-4`, the other `background-2` and `background-5`. |
| their 34 cases with a preemption | 26 name the faulty function or its caller. Seven of the others name a callee, or the other side of a data race. |
| Badger with its planted race, three times | a case after 8.1, 8.6 and 9.5 s |
| eight races of the JVM engine, each alone, before the witness key | seven after 10 to 15 s; `threaded-unregistered-snapshot` not in 30 s. The other JVM races were not run again. |
| SQLite 3.51.2, once | a case after 96 s. A case of the same location is `absent` on 3.51.3. |
| PostgreSQL 14.5, once | no case in 100 s. Scenario runs of 14.3 and 14.5 sighted write skews in one run in 150 core-seconds; those were not reduced. |
| PostgreSQL 14.3's index build | not sighted in 50 core-seconds of scenarios. It needs two preemptions. |

## False alarms

Eight default campaigns ran for 200 s on two cores each, before the estimate of idle time. Tests shared those cores for about half of that time, so the 53 core-minutes are an
upper bound. The goal was 2 core-hours on each engine. None had a sighting.

| target | transactions |
| --- | --- |
| the native engine under `serializable`, and under `strict-serializable` with all four faults | 301,116 and 299,672 |
| SQLite 3.51.3 by JDBC | 760,752 |
| PostgreSQL 18.6 | 103,979 |
| MariaDB 10.11, at `serializable` | 45,479 |
| RocksDB through its shim | 147,506 |
| Badger without scans, twice | 187,588 in the first. Both exited with 2, because their campaign files did not declare Badger's limit on a transaction's size. |
