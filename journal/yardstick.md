# A yardstick that the grouping was not fitted to

## Problem

The grouping gave 1.1 groups per bug on the stand-in's development bugs, and 1.7 on its reserved ones. A new pipeline
needed other targets. These were written from the protocol and the user documentation, without reading the search, the
shrinker or the stand-in.

## Choosing mutants

Five operators give 2,866 mutants in the executed code of H2's transaction layer and of JE's lock, cursor and undo classes.
One `fuzz` run costs about 10 s, so a filter came first: 800 random interleavings of 2 to 4 transactions, run in one process
against a brute-force oracle, in 0.4 s on H2 and 1.4 s on JE. It left 203 mutants of H2 and 221 of JE that fail on some
interleavings and still commit work.

- Most are duplicates: 21 mutants of H2 each fail 106 interleavings, because all lose the snapshot. Mutants were clustered by
  their failing interleavings, and the clusters were merged into 21 causes (model-labelled). Causes that contain others,
  such as "no lock conflicts", were left out.
- Negating a condition usually breaks everything. Forcing it one way gives narrower bugs, so `always` and `never` were added.
- Of 47 mutants given to f2a0127's `fuzz`, 43 gave an anomaly, 3 only error replies, and 1 failed before any commit. That one was
  dropped, as was one that overlapped another cause.
- Distinct causes are not independent. Running all pairs showed 30 in which one mutant masks the other, for example by
  making its code unreachable. 14 mutants are therefore in no listed combination. In each listed one, every anomaly mutant
  has a failing interleaving of its own.

## What failed

- JE without lock waits avoids its known bug, and was clean for 75,000 statements. A 20 s campaign then found a second real
  bug: T1 scans an empty range and inserts `c`; T2 inserts `b` and commits; T1 scans again and sees `b`. The new key does not
  inherit the gap lock. The adapter now takes that lock, and 997,000 statements show no anomaly.
- With JE's default lock timeout of 500 ms, the waiting configuration ran 14 statements a second. It now uses 100 ms.
- Reserving by hash within each engine put all three late bugs in the reserved part. They now form a stratum of their own.
- An error reply on an append after a delete never occurred in 30,000 operations. It now needs two appends.

## f2a0127 on the development part

One run each, with 20 s of fuzzing and a 40 s drain, on 3 cores of a loaded machine:

| build | bugs published | groups | statements |
| --- | --- | --- | --- |
| `lsm-development-5` | 4 of 5 | 4 | 4% |
| `sharded-development-5` | 2 of 5 | 3 | 7% |
| `locking-development-5` | 1 of 5 | 1 | 12% |

Each of the 8 best cases was attributed to exactly one bug. f2a0127 publishes no crash or error reply, which explains 4 of
the 8 misses.

## A third anomaly of the unmutated JE build

With the generator of format 2, one campaign on `je-clean` proved a real anomaly, once in 8.8 million statements. A transaction
deletes the absent key `b` and the present key `c`; another inserts `b` without waiting and commits; the first then scans `b`. It was
not reproduced without the adapter, and the adapter does not avoid it, so a JE build can have this one extra group.

## Attribution

Scoring took longer than the campaign, because `replay` proves each absence with 40 starts. The yardstick now starts the server
itself and attaches to it, two or three times for each case and bug.

## Drawn builds instead of reserved ones

The reserved part had seven combined builds, and stopped being a test once a rule was
[chosen after seeing its scores](cause-classifier.md#the-guard-on-damage). Two runs of one commit differed by two of its 23 bugs. The harness
that chose the mutants had not been committed, so no new ones could be made, and a miss did not say which stage to fix.

Builds are now drawn by seed, and nothing is reserved. The pool is finite, so new seeds give new combinations, and not new bugs.

| screening on 2,000 schedules | mutants | fail some, and still work | distinct sets of failing schedules | of those, with error replies |
| --- | --- | --- | --- | --- |
| H2 | 1,707 | 218 | 76 | 20 |
| JE | 6,370 | 235 | 98 | 18 |

- Each mutant runs in a process of its own, because a thread that loops cannot be stopped. That costs about 3 s on H2 and more on JE. A coverage filter
  would save about two thirds of it, and was left out as more code for a job that runs once.
- The model-labelled causes are gone. Two mutants are distinct if a third of each one's failing schedules fail with no other mutant of the build.
  So a bug that another contains entirely is never drawn beside it, and the last mutant of a build, the one added on the second night, tends to be narrow.
- A greedy draw of seven JE mutants had not ended after 70 s on a loaded machine. It now starts again after as many
  interactions as it needs bugs; ten draws then took 12 to 61 s, and all reached their size.
- The yardstick now links isofarm's executor and checker, and resets one process for each build. Attribution had started two JVMs for every replay.
  The price is that a fault of that checker can affect both the campaign and its score.
- The `locking` engine has neither `RESET` nor `WAITS`. With only `RESET` added for scoring, one night's scoring took 98 s, so scoring has both.
- A stored finding has many anomalies of several bugs, so "it fails with this bug alone" says little. A sighting is replayed as a slice of 200 steps
  before its proof, and only an anomaly among the same transactions counts. That slice misses most sightings of a bug that needs a long history.
- A common bug that fails half the time also reproduces the cases of narrower bugs. It therefore explains only what no reliable bug does.

The in-process mutants of the search benchmark were a second set of engines. Their server and benchmarks were deleted. The engine remains as a
test fixture, because 50 deterministic tests of the generator need its triggers. No yardstick bug needs an idle timer or thousands of rows, as some of those did.

## 2ad86e63 on drawn builds

Seeds 1 to 5, with the [method of the results page](measurements/campaigns.md); 25 bugs for each engine.

| engine | with a case | with a best case | groups | clean build, 1,000 statements a second |
| --- | --- | --- | --- | --- |
| `lsm` | 24 | 23 | 30 | 38 |
| `sharded` | 24 | 22 | 26 | 60 |
| `locking` | 23 | 22 | 25 | 61 |
| `h2` | 18 | 16 | 34 | 64 |
| `je` | 23 | 23 | 36 | 84 |
| `standin.locking` | 19 | 15 | 20 | 181 |
| `standin.serializable` | 19 | 19 | 20 | |
| `standin.snapshot` | 21 | 18 | 30 | |

Of the 29 missed bugs, 15 slipped, 5 were not examined, 5 were never sighted, 2 were merged, and 2 were not published. That version has no triage log, so
"slipped" means that a stored finding shows the bug and no schedule of at most 12 operations does. Only 8,494 of 3.7 million sightings were stored, and yet 19
of the missed bugs were among them: examining more sightings is not enough if their reduction changes the bug.

45 of 428 cases have no single explanation, 18 of them on H2, whose mutants overlap most. They count for no bug.
