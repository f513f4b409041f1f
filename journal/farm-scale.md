# From 25 to 1,000 workers

## Roofline

A one-core node checks about 9 million transactions an hour, and the nodes share nothing but the leader. At 400 nodes it gets
about 50 results and 270 heartbeats a second, against a measured capacity of over 14,000 commands a second. So scaling should be
linear, and the risks are latency and bursts, not throughput.

## Throughput

| commit | nodes | transactions in 2 minutes | share of linear | leader's cores |
| --- | --- | --- | --- | --- |
| `f83d7ee` | 25 | 8,953,128 | | |
| `f83d7ee` | 100 | 35,688,880 | 0.997 | 0.4 |
| `7e04c38` | 25 | 6,088,285 | | |
| `7e04c38` | 400 | 124,254,984 | 1.28 | 1.1 |

The two commits ran on different machines, and their workloads differ, so only the shares compare. The last one is an
artefact: the same 25 nodes did 7,866,452 during the large run. Against that figure the share is 0.99, but it says only that
those nodes were typical. The small run should have followed a warm-up.

## The drill

Seconds from a sighting, as median / worst.

| build | nodes | acknowledged | published | published, worker died |
| --- | --- | --- | --- | --- |
| `f83d7ee` | 25 | 7.4 / 69 | 85 / 242 | 139 / 259 |
| interrupted shrinks first, short trials first, a standby slot | 25 | 7.4 / 30 | 62 / 176 | 78 / 110 |
| `7e04c38`, with screening and mechanism groups | 400 | 8.9 / 60 | 25 / 94 | 88 / 196 |

No record broke a rule of the time, but the last broke P5, as described below. The changes of the second row were not measured apart.

**The standby slot.** A slot leases only between runs, and a run of 500,000 operations lasts over a minute. All runs of a new
campaign start together, so the first findings waited for the first run to end. Each worker now has one more slot, which takes
only shrinks and trials, and only while every other slot has been in its run for 3 s. In the second row the first nine shrinks
started within a second of their acknowledgements, and the first case was published 10 s after its sighting.

| rejected, without a trial | why |
| --- | --- |
| ending a run for each shrink | long histories would never be reached during a flood. It is used only with `max_instances`, where no second instance may start |
| shrinking inside the paused run | its open transactions would age for minutes, and its lease would show no progress |
| reserved slots | idle on a clean night |

Standby slots wait in a queue of their own, and one is woken for a shrink. Waking all would cost 400 requests for each finding.

**What only 400 nodes showed.** 31 of 134 findings ended as `not-reproduced`, though the 25 with a label had failed in 10 of 10
replays. All were changed re-reads. In a long history the checker samples its cycles, so it
reported such a read without its cycle. Every cut then showed the cycle instead, and the shrinker refused that as another
type. No rule of the record checker objected to that state; it showed in the counts, and [has a rule now](final-check.md). The finding's own proof now counts in
a long schedule, and the shrink goes on under the checker's type. The 14 smallest then gave confirmed cases of 3 to 5 operations.

## Left

- The tail of the acknowledgements is the wait for triage in a long run, not the upload, whose median is 1.2 s.
- A dead worker costs 60 s by P4, which leaves 30 s of the goal for triage and two partial shrinks.
- The leader needs 2 cores in the drill and 1 without findings. Its profile there was not taken.

## Version 0.1 on separate machines

These runs used the path from sighting to case that the [job queue](job-queue.md) replaced. The campaigns are in
`benchmarks/farm/`.

### Correct engines

There was no finding in the 130 million transactions above. The `snapshot` and `locking` engines have had fewer: the three
engines together gave none in a further 21 million, with `benchmarks/run campaign` on an earlier build.

### The drill

`drill.yaml` on 400 workers: a common and a rare bug in runs of 500,000 operations, with 1.2 million sightings. The leader
lost power after 25 s, and a follower was partitioned for 30 s. Forty workers were killed, 13 of them while shrinking.
[`check-record`](../benchmarks/README.md#on-a-cluster) found no violation of P1 to P4 in 110,164 calls, and all 96 cases fail and are
1-minimal. P5 was violated: 31 shrinks ended as not reproduced, and the 25 of those findings that had a label failed in every
replay. That defect is fixed, but the drill has not been repeated.

| seconds from a sighting to | findings | p50 | p99 | worst | goal at p99 |
| --- | ---: | ---: | ---: | ---: | ---: |
| its acknowledgement | 134 | 8.9 | 59 | 60 | |
| its published case | 86 | 25 | 94 | 94 | 30 |
| its published case, if its worker died | 10 | 88 | 196 | 196 | 90 |

Both goals are missed. A sighting waits for triage on its worker's one core, late in a run for most of a minute, and a dead
worker's lease lasts 60 s. The first lost update and the first read skew were published 10 and 11 s after their sightings.

The power loss left the workers without a reply for 4.2 s. An upload took 1.2 s at the median and 10 s at worst. The leader
used about 2 cores, and 3.3 at the peak. The two bugs gave 10 groups. Five findings were still queued at the end.

### A slow target

`slow.yaml` on 48 workers: 100 ms statements, 30 s starts, one instance each. The bug's first confirmed case was published
8.9 minutes after its sighting, within the goal of 15. Two more followed at 12.1 and 13.4 minutes. The other ten findings
of the same bug were still pending after 15 minutes.

### A long case

`long-case.yaml`: a Python server whose bug needs 2,000 earlier commits. Each shrink ends at a 1-minimal case of 2,004
operations, after about 10,000 replays on new processes.

| slots | operations of the finding | seconds |
| --- | ---: | ---: |
| one, by `isofarm shrink --slots 1` on one core of a busy 32-core machine | 29,746 | 5,653 |
| 32 workers, with all other findings deleted | 29,746 and 37,904 | 466 and 468 |

That is 12 times sooner; the goal is 10. The minimality check runs at 45 replays a second. The rest is mostly rounds
that depend on each other.

## 400 workers with the job queue, without faults

`four-bugs.yaml` gave 98 million transactions, 3.3 million sightings, 307 findings, 14 cases and 9 groups. A group's first case came 7.1 s
after its sighting at the median, and 13.7 s at worst. Acknowledgement took 1.7 s at the median and 31 s at p99. The drain took 10 s, and five
findings stayed `not-reproduced`. The leader used 1.2 to 1.9 cores after a peak of 5.4. This led to [a new admission](sample-admission.md) and to
[the work on a cold leader](coordinator-cold-start.md).

## The rehearsal on 25 workers

29ed9ac0, with 4-core replicas and the faults of the large run. `check-record --replay` found no violation in 16,670 calls. The five groups had
their first cases 3.7 to 7.5 s after their sightings; the slowest had lost its worker. Acknowledgement took 0.14 s at the median and 10.6 s at
p99. The worst first reply came 2.1 s after the leader's power loss and 2.8 s after its partition. The drain took 17 s.

## 1,000 workers

50a729f7, with eight-core replicas. A correct engine gave no finding in 470 million transactions, at 31.3 million an hour on each core, against 29.9
million in a farm of 33 workers. Two minutes of `four-bugs.yaml` under faults gave 559 million transactions, 17 million sightings, 592 findings, 19 cases
and 6 groups. P1 to P4 held in 225,260 calls, and two findings violated P5. Acknowledgement took 4.7 s at the median and 29 s at p99, and five groups' first cases 27 to
36 s. First replies after a failover took up to 3.8 s, the leader used 2.3 to 4.9 cores, and the drain took 11 s.

**Why 696 machines.** Starting 4, 29, 53 and 103 machines took 33, 36, 39 and 76 s, all of it charged. The budget covered 1,000 cores for 16
minutes, and 1,000 machines could have needed 11 of them to start. Eight-core machines therefore held 352 of the workers. The start took 405 s and
the whole run 757 s, so with hindsight 1,000 machines might just have fitted. The pinned workers were as fast as the others: 31.1 against 31.3
million transactions an hour.

**The first 34 s.** All workers sight the bugs within two seconds of the start. Medians by the time of the request:

| seconds after the start | offer | result | upload | history download |
| --- | ---: | ---: | ---: | ---: |
| 0 to 2 | 0.20 | | 4.0 | |
| 6 to 8 | 0.03 | 4.2 | 4.5 | 5.4 |
| 14 to 16 | 0.04 | 2.2 | 2.4 | 3.2 |
| 26 to 28, second leader | 0.04 | 0.33 | 0.20 | 3.9 |
| 28 to 30, as the first one rejoins | 0.09 | 3.4 | | 4.6 |
| 38 to 40 | 0.03 | 0.03 | | 0.03 |

Everything that needs a commit or a read barrier was slow, from before the first fault. Offers, which need neither, were fast, and collection
pauses in the sampled part of the log were under 50 ms. It had these effects:

- Only 16 history downloads are admitted at once, and each now took seconds. Workers got 7,600 refusals for overload, and over 100 of them took
  5 s of refusals for an outage. The first publication was leased after 13 s, against 2 s on 25 workers.
- Workers received the first known groups after 10 s. Until then every sighting was novel, and 299 of the 592 findings come from that time.
  The threshold then admitted only one sighting of the time from 20 to 40 s. A rare bug sighted only then would have been sampled out.
- A worker uploads the admitted sightings of an offer one after another. Four workers account for 22 of the 25 slowest acknowledgements.

The cause of the slow commits is not known, because no profile was taken. The simulated flood does not show it, neither on separate machines nor
with one replica, where a result and the next lease took 74 ms at p99. It offers 2 fingerprints at a time; the real workers offered up to 13,000 a
second, and later downloaded the known groups over 200 times a second. Candidates are that traffic in the leader's tunnel, the thread that applies
the log competing with the server's threads for the state's monitor, the grant decisions that run on that thread, and the replicas' new JVM
options. The earlier run on 400 workers had its first cases within 14 s, so a regression is not excluded. A later profile showed [a lock convoy](leader-threads.md).

**P5.** One finding was first leased at the end of fuzzing, and missed in its only attempt. The other missed three times, reached a checkpoint of
406 from 1,769 operations, and was in its fourth attempt when the drain ended. Both are in the report as pending.

**Failover.** Both elections ended about 0.9 s after the fault. A partition took 7 s to reach all machines, so some workers were cut off before the
replicas were; counted from the command, first replies took 7.5 to 9.4 s.

**An exception.** One of 26,817 seeds (132977887662312) failed once with `StringIndexOutOfBoundsException: begin 0, end 6, length 5`, and completed
when it was leased again. Its stack trace was not kept. `KeySpace.createWideScan` throws
exactly this for a key of the main space in a space with a four-character prefix, and now clamps the length. The seed itself was not rerun.

**Not covered.** The power loss kept `/dev/shm`, so no replica returned from a real reboot. The third leader's CPU was not sampled.

## An upgrade under load, and a soak

A cluster of f2a0127 with two workers was killed 150 s into `drill.yaml`, and a0c4772f started on the same directories. All 14 findings that the
old version had acknowledged downloaded with their hashes and ended as cases or duplicates, and the campaign exited with 1. An earlier trial kept 11
of 11; its old cases stayed in groups of their own for that campaign.

The cluster then ran campaigns for 49 minutes on one core. Memory returns within about three minutes of a large finding, but its floor rose by
120, 120 and 80 MB from one round of three campaigns to the next. That is too short to show that it levels off.

A finding of 500,000 operations took 3.7 to 5.6 s from offer to acknowledgement. With the optimizing compiler it had taken 1.2 to 1.6 s, in runs
that were not alternated; on two loaded cores the medians were 5.8 and 5.0 s. This is probably the price of the cold leader's gain.

## Triage on the workers, and a leader on two cores

Both runs below used 125 eight-core machines with one worker pinned to each core. Each replica was confined to two cores of a six-core
machine, used TLS, and ran Java Flight Recorder with its `profile` settings. Each run had four campaigns: `throughput.yaml` on 24 workers and
on 1,000, `four-bugs.yaml` for 30 s without faults, and the same for two minutes with faults. Adding 122 machines took about 110 s.

### Rehearsals

Six workers on three cores (55a0f6e2) and 24 workers on three machines (b741d3fa) tested the scripts. In the latter, two of 26 reduce tasks made
about 36 replays within a second or so, and then one every 10 to 20 s, so the drain reached its 60 s timeout on an idle farm. One of the findings had
five operations. They were not kept, and the cause is unknown. Class archives did not load there, because the machines' JDK differed from the
build's; the large runs created them on a machine of the cluster.

### First run, 2ec5fd9f

**P2 was violated.** The correct `serializable` engine gave 2 confirmed cases in 7 million transactions on 24 workers, and 14 from 280 sightings
in 172 million on 1,000. The two that were read have a cycle through a read-committed writer, which serializable snapshot isolation does not track. The checker
exempts such cycles, but not when that writer's first write leaves the key as it was (a delete of an absent row, or a put of the same value) and a
second one changes it. The verifier had the same rule, so `check-record --replay` accepted all 16 proofs; only the count of findings showed
it. It now rejects any case of a stand-in without a bug. At one sighting in 600,000 transactions, a short test seldom meets this.

**P5 was violated.** Two of 387 findings, of 23 and 32 operations, ended as `not-reproduced` after five attempts. One replays with every reply as
recorded in 19 of 20 runs, and the verifier accepted both proofs. In each, a transaction rewrites the value that it has read. The checker finds no anomaly in
the stored history, although it had reported one during the run.

P1, P3, P4 and the rest of P5 held in 348,362 calls. All 176 cases fail and are 1-minimal.

| | 30 s flood | two minutes with faults |
| --- | ---: | ---: |
| sightings, and the share replayed | 775,000, 46% | 3.1 million, 53% |
| findings, cases, groups | 243, 61, 10 | 387, 99, 11 |
| a result's commit, median | 1.5 s | 0.57 s |
| upload to acknowledgement, p99 | 6.5 s | 10.4 s |
| sighting to a group's first case | 7.6 to 19 s | 10 to 31 s |
| drain | 18 s | 40 s |
| first reply after the leader's power loss, median and worst | | 3.2 and 7.6 s |
| the same after its partition | | 2.4 and 4.8 s |

The throughput of this run is not comparable, because the false alarms loaded the leader.

**The leader's profile.** It used 1.8 to 2.0 of its two cores during nearly all of both floods, and 0.75 for an idle farm, whose 600 heartbeats
and 200 empty leases a second therefore cost about 1 ms each. The scheduler thread took 0.1 cores, and the server's threads 1.3 to 1.5.

- In the first 30 s, 17,000 offers led to 243 findings. Each fingerprint takes the state's monitor. Threads waited 1,983 s for it in all, and the
  thread that applies the log waited for 18 of the 30 s. On a saturated processor the convoy is still there, without the dispatcher's monitor.
- Later, long runs end, and 62% of the samples decode and verify their full histories, a quarter of all in `BinaryReader.readString`. Collection
  took another 0.3 cores, and the resident set reached 4.1 GB.
- Remote replays were 2,785 of the short flood's 5,859 leases.

A dead worker's seeds were leased again after 70 to 74 s, with two changes of leader in between.

### Second run, 9fe5d120

[The measurements](measurements/farm.md) have the results. This commit corrects the exemption for weaker writers, stores the whole checked prefix of a derived proof, and
answers offers without the state's monitor. The false alarms were gone, and the new checker accepts the histories of all 16 earlier ones.

The run differed from the first in three ways. The partitions came 35 s later, the second in the drain. Campaigns on the correct `snapshot` and `locking`
engines shared the workers for 50 s of that drain, from its 84th second. The large `throughput.yaml` was cancelled 21 s into its drain, with four seeds still running
for an unknown reason; the `snapshot` campaign drained for 25 s.

**The drain reached its timeout.** Triage reduced findings to about 50 operations with the cause "needs many operations of other transactions". Their publications ran for
200 to 256 s, and two ended with 0 hits in 1,979 and 1,738 replays. That group got no case. In the short flood it got only a masked one, and in the first run 30 cases.

**Two findings ended as `not-reproduced`**, after six attempts each. A drained campaign would have violated P5 by that.

- One is a `no-valid-order` of 50 operations, in whose history `isofarm check` finds no anomaly. It was not examined further.
- The other is a lost update of 23 operations with a raced step. Its checkpoint has five operations, no raced step, and a block that repeats 4,300 times. The audit
  runs such a block once, and so reported the record's only violation: a checkpoint that does not fail. With the product's replayer and no drift, it failed in 5 of 5 replays.

**Slow reductions are race blocks.** Thread dumps were taken of 15 workers whose reduce task had run for 15 s. At least 11 were in `SliceSearch.searchRaceBlock`. That probably
explains the rehearsal's two tasks as well.

**The leader.** The short flood's median commit fell from 1.5 to 0.35 s, but its first 10 s were as slow as before: publications waited 6 s for their leases at the median. In the first
15 s, threads waited only 97 s for the state's monitor, but 1,840 s for that of `OfferAdmission`. The same process, now warm, began the next flood with a median commit of
0.05 s, an upload p99 of 1.0 s and first cases within 4.4 s. Each new leader was saturated again. The first run's leader had been slow in both floods.

**Groups.** Four bugs gave 8 and 12 groups. The surplus is mostly lost updates that need some kind of key or value, probably all from `pair-rare`.

**A defect of the audit.** In this run `PlainReplay` dropped the `model` of a weaker transaction's `BEGIN`, and so checked it at the campaign's level. That made removals from the
first run's false alarms look like anomalies. The figures above come from an audit that keeps the field.

**Not run:** a soak, findings of 500,000 operations, and five replicas on separate machines.

## The drill with exchanges and the shorter drain

**Question.** Does the drill of the second run, unchanged, now drain on 1,000 workers, with a case for every cause and no rule of `check-record --replay`
exempted? Both earlier violations of P5 needed sightings that occur once in tens of millions of transactions, which 32 cores do not reach in two minutes.
A rehearsal on 16 workers comes first. It tests the scripts, and whether the sandbox works on machines with another processor.

**Rehearsal**, 16 one-slot workers on two machines. `four-bugs.yaml` for 30 s drained in 6 s, with 5 groups and no violation in 5,103 calls. The sandbox worked
there unchanged. Those machines lack AVX-512 and have an older JDK 17 than the development machine, on which their nine sandboxed cases were then replayed. The four
races of the C++ engine and four of the five fault cases of the replicated stand-in reproduced in the first run, with every reply as recorded. The fifth reproduced
in 4 of 9 runs. That fault campaign took 58 s to its first case and 220 s to drain, and gave three groups for one bug.

### Third run, 06455578

[The measurements](measurements/farm.md) have the results. The machines had 32 GB for eight workers, and the replicas ran no profiler. The faults followed the second run, with one difference:
only four workers were publishing or reducing when the kill came, not 24. **The drill failed.**

- **256 workers died** between the 35th and the 205th second of the faulted campaign, besides the 108 that were meant to. See [the bug](bug-pinned-workers-exhaust-memory.md). The campaign
  still completed every seed and drained in 123 s, with a case for every cause. Its times are those of a farm that was losing a third of its workers.
- **183 seeds of those workers were leased again before the lease timeout**, three seconds into the drain. The checker reported that against P4. It lacked the documented rule that a drain
  waits only 10 s for a silent worker, and reports no violation of P4 with it.
- **Two of 128 cases were not 1-minimal**; see [the bug](bug-sandbox-chance-aborts.md).
- **Two race cases and their checkpoints had no hit in the audit.** It had crashed on the cluster, and was repeated on a machine with another JDK, which is another build for a JVM target. The crash
  shows that a checkpoint missed there too, but without its noise options. So those two cases are unverified.
- **The short flood reached its drain timeout** because of one seed, which was then abandoned. Its native run reported no progress for 100 s after 800 transactions, and for 85 s after 973. It then
  ended with 7,382 statements and 63 sightings, three of them `no-valid-order`. Two long checks of one history would explain that. The same seed gave other statements and no stall in `fuzz`
  and in `run`, and the history was not kept, so the cause is unknown. It was one of 15,910 seeds. Of 2,200 such runs in one process, 25 took over 8 s, all while the machine had a load above 100.
  Twenty-three of those were sampled in `OrderSearch`. Each of its searches is bounded, but `ExactCheck` has no bound on their number while it minimizes a proof. That is the next thing to try.
- **Four bugs gave 12 and 22 groups.** Among the surplus are plain bugs that were named after a race or a suspended thread in the shim library; one such case has 631 steps.
- **The record checker** did not know sandboxed cases. It threw at a `seed` step and at a preemption, replayed without the noise options that are part of an exact execution, knew only the native
  label, and left the seed step out of the length at which a retried transaction makes a case flaky. The last gave one report against P3, for a case that is labeled `flaky` with 10 of 10.

Next time: keep every worker's output and the kernel log, sample memory, and take a thread dump of any run that outlasts the fuzzing by 20 s.

### Fourth run

**Question.** With the exact check bounded, the workers' memory limited and needless preemptions kept out of causes, does the unchanged drill pass?
Its failures needed one run in 16,000 or one case in 60, so only 1,000 workers can tell.

The build was 7f1e0754. The faults were those of the second run, except that 17 workers were killed as they began a reduction or a publication. The last partition began 13 s into the drain, which ended 3 s later.

| | correct engine, 45 s | four bugs, 30 s | four bugs, 2 minutes, with faults |
| --- | ---: | ---: | ---: |
| transactions | 174 million | 13 million | 87 million |
| cases, groups | 0 | 120, 9 | 70, 13 |
| drain | 7 s | 16 s | 14 s |
| fuzzing: half of the machines, 90%, the last | 47.8, 49.4, 51.7 s | 30.4, 31.1, 32.0 s | 122.5, 124.1, 132.6 s |
| drain: the same | | 33.5, 36.4, 46.1 s | 122.9, 131.4, 134.3 s |
| cores while fuzzing: computing, sending, idle | 85, 2, 11% | 84, 2, 11% | 87, 2, 7% |
| exchange: median, p99 | 32, 551 ms | 67, 684 ms | 51, 2,512 ms |

No worker ran out of memory, no run stalled, and both drains finished with every finding published or a duplicate. No group named a race. **`check-record --replay` found one violation** in 332,705 calls,
190 cases and 151 checkpoints: [a case that was not 1-minimal](bug-sandbox-chance-aborts.md#the-same-abort-under-every-seed-of-a-start). The tails were one reduction of 24 s, and labels of whole histories.
Most surplus groups are lost updates that need some kind of key or value, probably collisions of `pair-rare`'s checksum.

### Fifth run, and the night with races and faults

**Questions.** Does the unchanged drill pass with that fix, and with the five new operations in the stand-in's workload? And does a night with race and fault bugs drain on 400 cores,
with workers of eight slots, ten pull requests, a 2 GiB bundle and five replicas, while machines and the leader fail?

**At d66bf65e the correct engine gave a confirmed false alarm**, [a range delete beside a weaker insert](bug-delete-beside-weaker-insert.md), once in 148 million transactions. The 30 s flood drained in 5 s, but left three causes
without a case. They were all of sandboxed findings, and probably causes that a chance abort had produced and whose cases slipped to others. The record was not kept, so that is unconfirmed. The third campaign was not run.

**The night, at d66bf65e.** It had the C++ engine's six tuning races and three disk bugs, four kinds of fault, priority 10 and 3 minutes. Thirteen of the 50 machines lost power after 69 s and returned after 159 s. The leader lost power after 84 s and another
replica 5 s later, each for 15 s. Two replicas and three machines were partitioned from 129 to 154 s.

| measure | result |
| --- | --- |
| packing and upload of the 2 GiB bundle | 53 s |
| its download by 50 workers | median 22 s, last 28 s; the replicas sent 13.6 copies. A single download was not timed |
| the ten pull requests | six correct ones exited 0, and four with a bug exited 1 |
| the night | 10 million transactions, 192 cases, 37 groups; the drain ended by itself after 85 s |
| `check-record`, 110,626 calls, without `--replay` | P1 to P4 held. **P5 was violated by two findings of 9,000 and 21,000 operations that no attempt reproduced** |

An earlier run of that night, at 4ccea6d7 and with the timer bugs too, also kept P1 to P4. The same cluster then ran three correct engines with every fault for 100 s: 165,000 fault steps on the C++ engine, 44,000 on
`durable` and 28,000 on `replicated` gave no sighting. In another night, the checker reported a case against P3 that is labeled `flaky` with 10 of 10 hits. It has 140 steps, of which the checker's estimate omits the connections.

### Sixth run, 3fe4688d

Twenty-three workers were killed as they began a reduction or a publication. The other faults were those of the second run.

| | correct engine, 45 s | four bugs, 30 s | four bugs, 2 minutes, with faults |
| --- | ---: | ---: | ---: |
| transactions | 154 million | 15 million | 77 million |
| groups | 0 | 9 | 13 |
| fuzzing: half of the machines, 90%, the last | 47.8, 49.1, 52.7 s | 30.5, 31.5, 32.3 s | 122.7, 124.7, 133.2 s |
| drain: the same | | 31.7, 34.9, 49.4 s | 123.6, 128.3, 175.9 s |
| cores while fuzzing: computing, sending, idle | 85, 2, 11% | 86, 2, 8% | 87, 2, 9% |
| exchange: median, p99 | 33, 689 ms | 70, 420 ms | 81, 3,550 ms |

The long campaign's last case came 12 s into the drain. The other 44 s waited for the label of one whole history, which took 90 s.

**The drill passed.** Both drains finished, and `check-record --replay` found no violation in 325,127 calls, 104 cases, 5 masked cases and 87 checkpoints. Before that, the audit had to learn the integer reply of `PUTIF`,
and the removal of the new operations. One clean run of 154 million transactions is weak evidence against a false alarm that had occurred once in 148 million.

## The long night

**Question.** No run at 400 cores has lasted over 10 minutes. In 30 minutes with 14 race, timer and disk bugs, while machines fail: do the groups, the findings and the replicas' memory level off, does the
drain end, and do five correct builds beside it exit with 0? Events of one run in 100,000 decide that, and 32 cores would need six hours for as many runs.

Both nights had 50 workers of 8 cores. The C++ engine had the bugs and faults of [the time account](time-account.md), with priority 10. Beside it ran that engine without bugs, the stand-in's `replicated`, `durable` and
`locking`, and SQLite; all but `locking` had faults. The leader lost power, replicas were cut off twice, and a fifth of the workers were cut off for 80 s and then lost power for 90 s.

### First night, a283c2e9

**It failed in four ways.** `check-record --replay` covered 628,000 calls, 514 cases and 692 checkpoints; it had to learn to replay another target than the stand-in first.

| failure | rate | record |
| --- | --- | --- |
| The correct `locking` engine exited with 3. | 4 of 6,031 seeds | [disconnect-ends-wait](bug-disconnect-ends-wait.md) |
| One finding held the drain until its timeout of 300 s. All other work had ended after 49 s. | 1 of 1,256 findings | [rare-block-holds-drain](bug-rare-block-holds-drain.md) |
| Cases were not 1-minimal. | 9 of 501 | [deleted-steps-still-fail](bug-deleted-steps-still-fail.md) |
| A `witnessed` native race failed in 0 of 10 replays on an idle machine. | 1 of 501 | [race-label-under-load](bug-race-label-under-load.md) |

The other four correct builds exited with 0, and none of the five had a finding in 309 million transactions. The groups grew from 24 after 5 minutes to 29 after 12 and 36 at the end.
The leader used 1.3 cores, and its resident set grew from 0.9 to 1.4 GB. An exchange took 39 ms at the median and 1.1 s at p99.

### Second night, 239278b5

It had five replicas, and the fixes of those four failures. **All five correct builds exited with 0**, after 224 million transactions. All 464 cases and 640 checkpoints passed the replay audit.
**It still failed P5 with one of 1,118 findings**, [a long cycle](bug-long-cycle-has-no-case.md), which held the drain until its timeout.

| phase | half of the machines | 90% | last | computing | on disk | waiting, and for what |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| first result | 1.8 s | 3.2 s | 8.0 s | 84% | 0.3% | 14%, for leases and starts |
| fuzzing | 1,804 s | 1,806 s | 1,830 s | 82% | 3.6% | 12%; 36 slots waited for the coordinator |
| drain | 2,086 s | 2,090 s | 2,092 s | 7% | 0.6% | 92%, without a job |

The limit is 1,807 s. Without that finding, the last task would have been one seed, at 1,830 s. An exchange took 36 ms at the median and 1.5 s at p99; [a later change](speed-of-the-bug-fixes.md) shortens that tail.
**The groups did not level off:** there were 26 after 5 minutes, 31 after 11, 35 after 18 and 40 at the end ([late-groups](bug-late-groups.md)). The conversion of sandboxed findings that replay was removed after this night.

## Both drills after the bug fixes

**Question.** Do both drills pass unchanged, with `check-record --replay`, now that the checker's rule for deletes is replaced and the drain is new? Their failures so far needed one transaction in 148 million, or one finding in 300.

### 1,000 workers, 146d7056

The faults were those of the sixth run, except that only 12 workers were killed as they began a job. The replicas' hosts were busy: each lost 1.1 to 1.8 cores to steal, while it was confined to two.

| | correct engine, 45 s | four bugs, 30 s | four bugs, 2 minutes, with faults |
| --- | ---: | ---: | ---: |
| transactions | 100 million | 3.6 million | 48 million |
| groups | 0 | 11 | 17 |
| fuzzing: half of the machines, 90%, the last | 47.3, 49.2, 51.5 s | 33.1, 33.5, 34.7 s | 130.8, 131.4, 136.7 s |
| drain: the same | | 47.8, 51.3, 53.1 s | 194.1, 194.7, 197.9 s |
| slots that waited for the coordinator while fuzzing | 28 | 461 | 129 |
| exchange: median, p99 | 0.2, 2.2 s | 3.4, 5.8 s | 0.5, 9.6 s |

**It failed P5 with one finding**, [a rare bug in a race block](bug-serial-block-is-converted.md). The checker's only other report, in 286,000 calls and 134 cases, was [its own error](bug-flaky-10-of-10.md).
There was no false alarm, with the deletes beside weaker inserts back in the workload. The leader was far slower than in the sixth run; [the comparison on one machine](speed-of-the-bug-fixes.md) separates the host from the product.

### Races, faults and pull requests, 239278b5

The set-up and the faults were those of the night at d66bf65e. **This drill passed**, for the first time with `--replay`: no violation in 79,920 calls, 137 cases and 230 checkpoints.

| measure | d66bf65e | now |
| --- | --- | --- |
| upload of the 2 GiB bundle, and its last download | 53 and 28 s | 50 and 32 s |
| the ten pull requests | right | right: six exited with 0, and four with 1 |
| transactions, cases and groups of the night | 10 million, 192, 37 | 4.1 million, 111, 10 |
| drain | 85 s | 29 s |
| findings whose cause has no case | 2 | 0 |

593 of the night's runs were released before their end, and had taken a quarter of its slot time. Preemption for the pull requests is the likely cause; the long nights, whose campaigns start together, had few. It was not examined.

## The first drill and the long night, repeated

**Question.** Each of the two failed P5 with one finding in 500 to 1,100, and both causes are now fixed. Do they pass with new seeds? One machine makes too few findings to tell.
The drill keeps its 1,000 workers and gets its 24 kills of shrinking workers again, and the night keeps its 400 cores and 30 minutes.

### 1,000 workers, 045786db

**This drill passed**, with `--replay`: no violation in 370,762 calls, 199 cases and 166 checkpoints. Of the 24 machines that were to kill a shrinking worker, 19 got such a job. The other faults were those of the sixth run.

| | correct engine, 45 s | four bugs, 30 s | four bugs, 2 minutes, with faults |
| --- | ---: | ---: | ---: |
| transactions | 137 million | 12 million | 74 million |
| groups | 0 | 14 | 20 |
| fuzzing: half of the machines, 90%, the last | 47.7, 49.2, 52.9 s | 30.6, 31.3, 32.2 s | 122.8, 124.9, 135.9 s |
| drain: the same | | 31.4, 33.3, 35.2 s | 132.1, 136.0, 138.2 s |
| cores while fuzzing: computing, sending, idle | 86, 2, 11% | 87, 2, 10% | 88, 2, 9% |
| slots that waited for the coordinator while fuzzing | 4 | 79 | 42 |
| exchange: median, p99 | 29, 1,412 ms | 164, 651 ms | 70, 2,289 ms |

The slow leader of the previous drill did not recur, which supports its host as the cause. The last tasks were labels, and the work of machines that had been cut off. The sixth run had 9 and 13 groups, and drains of 19 and 56 s.

### 30 minutes on 400 cores, 9527acd8

**This night passed**, with three replicas and the same builds and kinds of fault. The audit found no violation in 648,222 calls, 494 cases and 669 checkpoints, and each of the 1,212 findings had a case or was a duplicate of one.
The five correct builds exited with 0 after 286 million transactions.

| phase | half of the machines | 90% | last | computing | on disk | waiting, and for what |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| first result | 3.1 s | 6.8 s | 13.1 s | 68% | 0.8% | 21%, for leases and starts; 9% steal |
| fuzzing | 1,804 s | 1,805 s | 1,833 s | 78% | 3.4% | 10%; 14 slots waited for the coordinator; 7% steal |
| drain | 1,804 s | 1,805 s | 1,833 s | | | only for that last run |

The limit is 1,807 s. The last task was one run of 68 s, which ended 33 s after the fuzzing time, against a goal of 5 s; its cause was not examined. An exchange took 28 ms at the median and 0.5 s at p99.
The largest replica's resident set grew from 0.7 GB after 10 minutes to 1.7 GB at the end, and did not level off.
**The 14 bugs gave 52 groups**, against 36 and 40 before. The stricter experiment for raced cases and kills, or the further starts, may explain that; the cases were not labelled.

## The second drill on the last coordinator

**Question.** The coordinator now decides in another way when a seed's result invalidates the gate, and no cluster has run that. Does the second drill, with its eleven campaigns at once, still pass?

**It passed at 5a43af82**, with `--replay`: no violation in 107,061 calls, 173 cases and 268 checkpoints. The faults were as before. The bundle's upload took 48 s, and its last download 28 s.
Six correct pull requests exited with 0, and four with a bug with 1. The night had 9.4 million transactions and 11 groups, and drained in 2 s. Three further findings of its groups stayed queued.
