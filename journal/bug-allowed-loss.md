# A real loss from an earlier release became `allowed`

- Found by: a model tester that reviewed the fixes of nights.
- Symptom: an engine dropped every append. After the upgrade, its `lost-append` group was `allowed` without a replay, and a night whose fuzzing missed the bug exited 0.
- Cause: the stored proof assumed session order. The corrected checker needs a quiet period, which the case lacks.
- Fix: `LostCommitUpgrade` appends a later write, a quiet period and the read, as for an old lost commit. The replay decides. Cost: 2 s for each fresh replay of such a case.
- Test: `CaseMigrationTest.lossWithoutAQuietPeriodIsReplayedWithOne`.
