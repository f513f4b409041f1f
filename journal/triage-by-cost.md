# Where a campaign with several bugs spends its triage

## The problem

An added bug passed the gate although the builds differed, and 85% of 3 to 7 bugs got a case. The debug log and the triage log of single campaigns on four cores of a loaded machine gave these accounts.

| campaign | observation |
| --- | --- |
| `standin.serializable`, `locking-read-unmarked` added to `write-skew` and five others | Of about 400 slot-seconds, plain runs had 14. Scenario runs and their triage had 162, and sightings that had already recurred on the baseline about 105. |
| `sharded`, `locking-read-sees-latest` added; drain of 20 s | Triage had the regression in its third log line, and the exit code was 3. Its comparison was the last job of the drain. |
| `h2` with seven mutants | Triage finished 29 reductions, and left 122 unexplained sightings. Error replies at `COMMIT` restart the instance in each replay, and took about half of its time. Two rare bugs were only in explained slices. |
| `locking` with eight bugs | A finding of `victim-skips-undo` got the cause of `read-before-wait`, which showed earlier on a key that only set up the deadlock. |

So the pass through an older bug was no defect of the comparison. The schedules that tell the builds apart are rare, and the campaign hardly fuzzed.

## Changes

Each figure is from one campaign before and one after, so differences below a factor of two mean little.

| change | own gain |
| --- | --- |
| Fuzzing waits for the comparison of each unmatched sighting whose kind is cheap. That time is charged to no other stage | The regression among 600 sightings with its features is offered; the test had been expected to fail |
| With a waived build, the other sightings get half of the fuzzing time | With the next row: 312,000 plain statements in 53 s, against 79,000 in 100 s, on two builds of `standin.serializable` |
| The first cause without a preemption ends the initial share of scenario runs | In those campaigns they had 43 slot-seconds in 53 s, against 162 in 100 s |
| The comparison of an introduced cause is the first job, and the reduction of a regression the first of its class | The `sharded` build failed after 38 s; measured together with the first row |
| Priority is novelty divided by the measured cost of the sighting's kind | 61 reductions instead of 29 on the `h2` build, and still 5 of its 7 bugs |
| Cheap explained sightings compete for reductions, at an eighth of their priority | None seen: 9 of 140 reductions on `lsm`, and none on `h2` |
| A symptom on a key of the proof precedes earlier ones | Shown only by its test |
| An error text's own key is masked without a digit | One of ten groups on `lsm` was such a duplicate; not run again |

Afterwards, seven builds whose added bugs had been misses of earlier measurements all failed the gate, after 56 to 186 s.

## Result on unseen seeds

All campaigns ran on four cores of a machine with a load average of 40 to 175 on 32, with the stand-in's savepoints, range deletes and their bugs. The earlier figures had idle cores,
and the old code did not run on these seeds, so **no gain in either rate is established**.

**The gate.** `yardstick draw nights --first-seed 20001 --seeds 2` on eight engines; 2 minutes, a drain of 60 s, and each campaign stopped at its first introduced group. 14 of 16 builds failed, after a median of 74 s.

| added bug | exit code | cause |
| --- | --- | --- |
| `h2-mvstore.tx.TxDecisionMaker_PutIfAbsentDecisionMaker-308-always-0` | 0, in two campaigns | Seven slices that show it alone had equal replies on the two builds. An old dirty read probably keeps a second insert from the mutated code. |
| `je-dbi.CursorImpl_LockStanding-3366-drop-0` | 3 | Triage had the regression, but its reduction and two comparisons outlasted the drain. Other replays shared the cores. |

**Unchanged builds.** The baseline had the same bugs, and a launcher that differed by a comment, so every comparison ran. Of the three stand-in builds of seed 20003, with 20 s and a drain of 90 s, two gave 0.
The third gave 3 with one comparison of a coin toss left. Two development builds with a crash gave 3 after 30 s and a drain of 3 minutes: one for a comparison of that crash, and one because it ended 5 of 8 runs. None gave 1.

**Recall.** The `lsm`, `sharded` and `locking` builds of seed 20003, with 2 minutes and a drain of 30 s: 8 of 10 bugs had a case, in 10 groups. `upgrade-ignores-readers` and `absent-key-unlocked` had one case, for which either suffices.
On development builds, `lsm` and `sharded` each gave 8 of 8, and `h2` 5 of 7.

## Rejected

- **Waiting for every unmatched sighting.** A comparison with a fault takes seconds, and a slow baseline leaves all sightings unmatched. Fuzzing would then stop. The rule therefore follows the measured cost.
- **Skipping the controls of a sandboxed crash that a native run has shown too.** They took 20 to 50 s for each of the first scenario runs, mostly in real sleeps. But a crash without a report has only
  its signal as a signature, so the sandbox's own failure could have become a finding.
- **Searching the neighbors of a slice that fails on both builds.** Nothing tells such a slice from the old bug's others, so that is fuzzing by another generator.

## Left

- A reduction can still reach a more general bug, and two bugs of scans can share a variant. The sign of it is a removal that fails at first and succeeds after another. The reducer's order rarely shows that, and a second order would double its cost.
- One reduce job of 50 to 90 s held a slot of four in each of three campaigns. They were of crashes that need a timer, of a stale read that waits for a loss, and of a finding without a narrow slice.
- A first case of one plain bug took 5.4 and 6.2 s: 1.4 s to the first sightings, 0.8 s for the reduction, and 2.9 s for 33 starts beside the sandbox's probes. Those starts alone take 4 core-seconds, so 3 s needs more than four cores.
- A build whose accepted crash ends more than half of its runs gets exit code 3.
