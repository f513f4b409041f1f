# A muting survived a lapse, and covered the bug's return

- Found by: a model tester that reviewed the fixes of nights.
- Symptom: a muted group that replay could not decide lapsed on a fixed build. Its bug returned, and `--fail-on any` exited 0.
- Cause: `MutingScope` ended a muting only after an absence.
- Fix: a lapse counts too, unless the build stayed the same from the last failure to the next.
- Test: `MutingScopeTest.mutingEndsAtAReturnAfterALapseUnlessTheBuildIsUnchanged`.
