# shrink-8: A finding that failed in 20 of 20 replays was reported as not reproduced

- **Found by** an independent model tester of the shrinker.
- **Symptom.** On a target that aborts 10% of its read-only commits, `shrink` said "did not reproduce" and exited 3.
- **Cause.** Nearly every replay of a removal had an unrelated abort, so none counted. The shrinker returned an empty result for
  "undecided" as for "not reproduced", and `shrink` told them apart by whether it had written a checkpoint.
- **Fix.** After an undecided removal, `HarmlessErrors` collects the errors despite which the case fails, and misses with only those count.
  `ReproductionCounter` counts the fresh replays and their hits, which decide the exit code.
- **Test.** `PublicationProgressTest`: `abortsDespiteWhichTheCaseFailsDoNotLeaveARemovalUndecided`, `undecidedShrinkReportsItsFreshReplaysAndHits`.
- **Cost.** Each fresh replay of a shrink is checked once more.
