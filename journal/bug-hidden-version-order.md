# A page cited a version order that it never showed

- **Found by:** an independent model tester.
- **Symptom:** 20 of 230 pages justified an edge by "version order 1" alone, so one read as a legal history.
- **Cause:** `TimelineBuilder` rebuilt the proof to rotate its cycle, and dropped the derivations. It dropped the abort cases of unknown commits too.
- **Fix:** Both are kept. Their sentences follow those of the cycle, and their steps are marked and unfolded.
- **Test:** `TimelineTest.versionOrderOfAnEdgeIsExplainedAndItsStepsAreMarked` and `otherOutcomeOfAnUnknownCommitIsExplainedAfterTheCycle`.
- **Cost:** Such a page shows more steps.
