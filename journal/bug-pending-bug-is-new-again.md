# A bug that was reported as pending was `new` again with its first case

- Found by: `NightEventSimulationTest` with 1,500 seeds.
- Symptom: `--fail-on new` exited 1 for a reported bug, which then had two groups.
- Cause: the night of the pending finding is no baseline, so the next night's case was introduced. `CauseRouting` let it join an older group only through a case of that group.
- Fix: it also joins an unmuted group of pending findings, if a replay shows it on their build.
- Test: `MutingScopeTest.introducedCaseJoinsAPendingGroupOnlyIfItFailsOnTheBuildOfThatGroup`.
