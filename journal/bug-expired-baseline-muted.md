# A muting covered an added bug after the baseline had expired

- Found by: an independent model tester of the operator's tools.
- Symptom: after a cancelled campaign and a pause longer than `--bundle-retention`, a build with an added bug exited 0.
- Cause: the baseline's bundle was deleted, and only an abandoned comparison suspended a muting.
- Fix: the next baseline is retained (`bug-weekly-baseline-expires.md`). If it has expired nevertheless, the mutings of a changed build are suspended. Cost: that one night fails.
- Test: `MutingScopeTest.expiredBaselineSuspendsTheMutingOfAChangedBuildOnce`.
