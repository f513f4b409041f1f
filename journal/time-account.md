# Where the time of a night goes

**Question.** The main job is a campaign on 400 cores, from its start until each bug has a published case. Which phase takes the time at that size, do the machines
compute or wait in it, and why are the last ones last? One machine cannot show it: its slots never outnumber the jobs of a drain, and it has no network.
The same cluster answers whether a night with race and fault bugs drains beside ten pull requests, with a 2 GiB bundle and five replicas, while machines and the leader fail.

## Method

`benchmarks/farm/time_account.py` samples each machine's `/proc` once a second, and reads what each slot held from the workers' traffic logs. The farm had 50 machines
of 8 AMD EPYC cores with one worker each, and five replicas of 4 cores with TLS. That is the 400 cores of the user's night. The design's target of 16,000 slots is eight times
the largest cluster that was available. The network is tunnelled, with a round trip of 2 ms, and the hosts took 6% of the cores' time (steal).

The night tests the yardstick's C++ engine with its 14 tuning bugs that ext4 can show, with `kill`, `power-loss`, `slow-disk` and `disk-error`, for 2 minutes.

**The limit** is 128 s: the 120 s that the campaign asks for, and then the median reduction (3.8 s), publication (2.5 s) and label (1.1 s) of a sighting in the last second.
Spread over 400 cores, all the computing of the measured drain would have taken 7 s, which overlaps with those.

## First table, at 4ccea6d7

The night took **361 s, 2.8 times the limit**, and only ended because its drain timed out.

| phase | half of the machines | 90% | last | computing | on disk | sending | waiting, and for what |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| first result | 5.0 s | 9.9 s | 12.4 s | 72% | 0.3% | 0.8% | 21%, for leases and the first starts |
| fuzzing | 122.6 s | 124.4 s | 128.4 s | 72% | 1.3% | 2.5% | 18%: slots that stand by for other slots' replays |
| drain | 336 s | 360 s | 361 s | 2.8% | 0.3% | 0.5% | **95.5%, without a job**; 14 slots held a reduction |

Shares are of the cores' time up to the 90% mark. Sending is the time in soft interrupts and the tunnel; a machine sent 80 kB/s. The rest is steal.
While fuzzing, the worker's JVM, which includes the sandbox's supervisor, had 51% of the cores and the targets 21%.

| request or job | count | median | slowest 1% |
| --- | ---: | ---: | ---: |
| exchange of results and leases | 52,481 | 46 ms | 459 ms |
| offer of a sighting | 6,100 | 6 ms | 42 ms |
| upload of a finding | 661 | 102 ms | 472 ms |
| run with its triage | 8,625 | 5.1 s | 18 s |
| replay for another slot | 34,556 | 97 ms | 1.0 s |
| reduction that succeeds | 95 | 3.8 s | 182 s |
| attempt that does not reproduce its finding | 66 | 37 s | 244 s |
| publication | 236 | 2.5 s | 38 s |

**Why the last were last.** Not a slower machine or a fault, but more work on one slot, for 20 of 655 findings:

| findings | what they were | why they were slow |
| ---: | --- | --- |
| 12 | native runs of 16,000 to 69,000 operations, in which a background thread lost a race | No slice fails, and the whole history fails in a few of 100 replays. Four attempts of 20 to 130 s ran one after another. |
| 3 | blocks of native race runs, with the same cause | The second attempt measured 48,000 repetitions on one slot, in 220 to 244 s. |
| 1 | a native run with a timer bug | Each replay of the reduction slept for 11 s. It had not ended after 305 s. |
| 3 | sandboxed runs with an injected `ENOSPC` | It was taken for a full disk of the worker, so ten attempts failed, with delays that add up to 310 s. |
| 1 | a finding that failed only now and then | Its third attempt succeeded after 182 s. |

The same night gave 83 groups for its 14 bugs, because a common bug fails wherever any thread happens to be suspended.

## Changes

The machines mostly waited for a tail, so the changes spread its work.

| change | own gain |
| --- | --- |
| A native finding that needs a long sleep continues in the sandbox | the timer bug's reduction: over 305 s, then 13 s on a loaded core |
| Once a first attempt has missed, a drain runs the other three side by side | computed from the first night's attempts, 0.4 times their sum; the second night's drain still timed out |
| A block without a hit is measured on all idle slots | not measured alone |
| The slot that replayed last gets the next replay | Surplus slots now reach the end of their 500 ms of standing by, and fuzz again. Idle cores fell from 18 to 17%, which is within the noise. |

Rejected:

- **Replaying the native histories in the sandbox.** That costs only 1.5 times a native replay, but five seeds gave no failure: a seed alone does not suspend a background thread at the right instruction.
- **Ending the drain without these attempts.** One of the 20 findings did get a case from them, and a rare bug may have no other finding.
- **Keeping fast replays on their own slot.** Nine in ten took over 40 ms, about the cost of a lease.

The record checker's rule that a job has one live holder now applies to each attempt at a reduction, since a drain runs those side by side.

## Second table, at 3d166ca1

The same night on the same size of farm, after those changes and others to the search and to triage. It took **360 s again, 2.8 times the limit**. This is one run on other machines.

| phase | half of the machines | 90% | last | computing | on disk | sending | waiting, and for what |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| first result | 5.2 s | 7.7 s | 11.5 s | 74% | 0.3% | 0.8% | 21%, for leases and the first starts |
| fuzzing | 121.4 s | 125.3 s | 129.8 s | 74% | 1.7% | 2.9% | 17%: slots that stand by for other slots' replays |
| drain | 301 s | 360 s | 360 s | 3.5% | 0.7% | 0.5% | **95%, without a job** |

An exchange took 55 ms at the median and 609 ms at p99, an upload 122 and 906 ms, and a publication 2.4 and 18 s. Every finding that replays had its cause 47 s into the drain.
The timer, the blocks and the `ENOSPC` were no longer among the last, and the 14 bugs gave 70 groups. Thirteen native findings remained. Eight had had their four attempts 95 s into the drain, four more after 114 to 227 s, and one never.

**What stands in the way.** The slowest attempts are those with a chance hit. They then try to reduce a history of 60,000 to 90,000 operations that fails in a few of 100 replays, at 2 to 5 s for each, on one slot.
More slots cannot make that reliable; the failure has to move into the sandbox. That needs a search for the background thread's suspension inside a given history, which does not exist (`native-background-race`).

A night without the background bugs had a tail of the other kind: one sandboxed finding with 68 kills and 2.8 hours of sleeps, of which only the whole history fails. Each replay takes 20 s, and a
reduction tries one candidate at a time, so it had not ended after 150 s. Trying the candidates of slow replays side by side is the next step. It was not built.

While fuzzing, the cores compute, and more than half of that time is in the kernel. Fewer stops of the sandbox for each statement are the way to more runs.

## Third series: from fe4f399a to fa82b90d

**Questions.** Which jobs are last once long findings can move into the sandbox, and does the leader keep up when jobs spread thousands of replays? The farm and the night were the same,
with three replicas. Every row is one run on other machines, and the limit is still 128 s. From the second row on, a client also polled the report for the record checker.

| commit | what it added | night | findings without a case | groups | last job |
| --- | --- | ---: | ---: | ---: | --- |
| fe4f399a | | 360 s, timeout | 13 | 84 | long native findings |
| 0b967576 | [conversion](background-conversion.md), [speculation](speculative-replays.md), [paired tests](cause-experiments.md) | 360 s, timeout | about 5 | not kept | long findings that the conversion refused; one sandboxed reduction of 265 s |
| 28a059f1 | [merging](case-exchange.md), bulk removals | 250 s, timeout of 2 minutes | 2 | 24 | two stale reads of kinds that the conversion lacked. [The leader stalled](bug-idle-slots-scan-replays.md) |
| 1f1b7b00 | those kinds, the leader's fix, an even spread of replays | 240 s, timeout of 2 minutes | 1 | 21 | a lost delete; the next job ended after 194 s |
| fa82b90d | lost deletes and timers, spread repetitions | **133, 297 and 122 s** | 1, 3 and 3 | 19, 21 and 21 | see below |

The nights cannot separate the gains within a row; the linked entries measure those changes alone. The leader's fix shows by itself in the p99 of an exchange, which fell from 2.8 s to 0.45 s, and in the idle cores while
fuzzing, which fell from 27% to 16%.

| night | phase | half of the machines | 90% | last | computing | on disk | sending | waiting, and for what |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| fe4f399a | first result | 3.7 s | 7.3 s | 7.4 s | 72% | 0.3% | 0.7% | 22%, for leases and the first starts |
| | fuzzing | 121.8 s | 121.8 s | 121.8 s | 77% | 1.9% | 2.9% | 13%, standing by for replays |
| | drain | 342 s | 360 s | 360 s | 4.8% | 0.9% | 0.6% | 92%, without a job |
| fa82b90d, first | first result | 6.0 s | 6.3 s | 13.4 s | 77% | 0.3% | 0.7% | 20% |
| | fuzzing | 121.9 s | 121.9 s | 122.0 s | 78% | 1.4% | 2.6% | 15% |
| | drain | 132.3 s | 132.6 s | 132.6 s | 8.5% | 0.0% | 0.2% | 91%, for 11 s |
| fa82b90d, second | drain | 242 s | 296 s | 297 s | 3.8% | 0.0% | 0.1% | 95%, without a job |

| request or job | median, before | slowest 1%, before | median, after | slowest 1%, after |
| --- | ---: | ---: | ---: | ---: |
| exchange | 47 ms | 455 ms | 54 ms | 357 ms |
| reduction that succeeds | 3.8 s | 45 s | 6.6 s | 106 s, now including the long findings |
| attempt that does not reproduce its finding | 28 s | 142 s | 1.6 s | 4.2 s |
| publication | 2.3 s | 35 s | 2.7 s | 40 s |
| experiment on two cases | | | 2.8 s | 8.9 s |

A second engine, which a model tester wrote with 8 bugs, timed out at 1f1b7b00 with two publications of over 80 s. Fixes followed from those, so it is no longer untuned. At fa82b90d it took 153 s and left
no finding. A flood of the stand-in's four bugs took 53 s for 30 s of fuzzing, with a case for every cause, so `causes-without-case` did not recur; its cause is still unknown.

**Cost.** Replays and experiments hold 70 slots while fuzzing, instead of 38. The three nights ran 59, 78 and 67 million statements, against 69 million before, which is within the spread of the machines.

**Groups.** Replays with one bug on labelled the first night's cases. Its 19 groups have 13 bugs, and one group holds cases of three, through a shared key. Eight of its nine titles with a function name a faulty one.
The second engine's 22 groups have 8 bugs, and one holds two. Nine of its 12 such titles name a faulty function. Its recovery bug has six groups, because a checkpoint, a restart and a timer each lead to it.

**Overruns.** In the three nights no run exceeded its time limit by more than 2.2 s. One run of the flood did by 20 s, and the worst two of the second engine by 8 and 11 s. They were not diagnosed.

**The record checker** read 502,450 calls of these five campaigns, without `--replay`. It found no violation but the seven findings without a case, which break P5.

### What stands in the way

- **One native finding of 87,000 operations** that no conversion reproduced held the second night. Its last attempt took 175 s, and a publication beside it took 128 s.
- **Six short sandboxed findings did not replay under their own seed** ([seeded-finding-diverges](bug-seeded-finding-diverges.md)). They cost only seconds, but have no case.
- **On 8 cores the drain is bound by work, and has not improved.** See below.

## The drain on 8 cores

`yardstick draw campaign --first-seed 30417` gave 24 builds that nobody had tuned on. Each ran once with each version on one machine, in alternating order, for 2 minutes and a drain of at most 2 minutes.

| builds | version | bugs with a case | groups | median drain | timeouts |
| --- | --- | ---: | ---: | ---: | ---: |
| 12 of `native`, `durable` and `replicated`, with faults or races | 4024f1f8 | 45 of 59 | 77 | 27 s | 3 |
| | fa82b90d | 44 of 59 | 63 | **47 s** | 1 |
| 12 of the six plain engines | 4024f1f8 | 49 of 58 | 59 | 4 s | 1 |
| | fa82b90d | 50 of 58 | 57 | 2 s | 2 |

The median build ran 0.94 and 1.02 times the old statements. The four `durable` builds drained in 19 to 55 s instead of 18 to 31, and the `replicated` ones in 55 to 120 s instead of 31 to 120. One run each cannot tell
whether that is chance. The paired tests add about 18% to a reduction's replays, and each checkpoint now costs a real start.

Every slot is busy in these drains. A reduction with kills restarts a JVM in each replay, and costs 10 to 70 core-seconds; most then turn out to be duplicates. The ten replays of a finding's whole history cost up to 80 more.
So spreading cannot reach the goal of 20 s. A reduction that first tries the shape of a known cause could; it was not built. Both timeouts of the plain engines were publications of over 100 s.

Jobs that a drain would wait for may now use the slots of idle classes while those classes together are below their 45% of the time. On one build, seven labels had waited for the drain although 26% of the time was
unspent, and had taken 20 s there. That gain is computed, and was not measured alone. A second attempt at a sandboxed finding now runs alone, since the third and fourth would repeat its reduction.
