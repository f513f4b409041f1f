# A muted race of a background thread failed the gate after stripping

**Found** by a model tester, who muted the race in `collect_garbage` of `race_server.cc` and stripped the binary. The bug script failed in 1 of 3 runs.

**Symptom.** The fully muted build exits with 1, because the experiment between the new case and the muted one gives `DIFFERENT`. The cases have the same statements. One suspends the timer's thread before
`lock()` in its first run, after a sleep of 399 ms. The other suspends it after the preceding `unlock()` in its second run, after 799 ms.

**Cause.** A point's hit count includes the timer's earlier runs in the same sleep. `WindowSearch.probePoints` moved the first case to the other's point with the other's hit count of 2. The replay extended
the sleep to 799 ms, and `Sample` discarded it, since a point may come at most 250 ms late. A point without a sample counts as one that does not fail, so the coverage was 0.5, below the required 0.65.

The probe is needed only for a point that the case's own window lacks. Here that was an `after_atomic` point, which `findWindows` does not sample.

**Wrong guesses.** Stripping is not the cause: the pair also gave `DIFFERENT` on the binary with symbols. It only gives the race a new title, so that the experiment has to run. The shorter sleep
does reach the second hit, and neither case needed the search of 400 points.

**Fix.** If a background thread's point gives no sample, and its hit count exceeds that of the case's own point, it is tried again with the latter. The limits on delay and coverage are unchanged, and each case must
still show its own failure. Coverage already ignored hit counts, so the new sample is one that the case's own search could have taken.

| option | result |
| --- | --- |
| Accept the late sample. | Rejected without a run. A longer sleep has moved a case into another bug before; see [case-exchange](case-exchange.md). |
| Leave a point without a sample out of the coverage. | Rejected without a run. One common point could then match two windows. |
| Always use the case's own hit count. | Rejected without a run. A point in a loop can need its later hit. |
| Use it only after the other's hit count gives no sample. | Chosen. It cost the failing pair one or two more replays. |

## Results

Each row is one run of all pairs, with model-labelled cases.

| cases | pairs of one bug that match, before | after | pairs of two bugs that match, before and after |
| --- | ---: | ---: | ---: |
| The failing pair, on the stripped binary and on the one with symbols | 0 of 2 | 2 of 2 | |
| 15 cases of `race_server.cc`, on the stripped binary. Seven have this race, seven a race of commits, and one neither window. | 40 of 42 | 42 of 42 | 0 of 63 |
| 12 cases of the native engine that suspend a thread in a sleep, from four bugs | 8 of 19 | 8 of 19 | 0 of 47 |

The bug script's campaigns were not repeated after the fix.

**Tests.** `CaseExchangeTest.suspensionsInDifferentRunsOfATimerShowOneBug` failed before the fix. `separateOrNestedWindowsOfATimerAreTwoBugs` and `failureOnlyInALaterRunOfATimerIsAnotherBug` check that
two races stay apart.

## Still open

A case whose own point is a later hit of a loop can still reach the other's point too late. The 11 pairs of the native engine that stay apart were not examined one by one.
