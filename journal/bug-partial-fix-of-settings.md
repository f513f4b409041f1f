# The remainder of a partly fixed bug was muted with an older bug

- Found by: an independent model tester of the operator's tools.
- Symptom: a bug was muted in one mode, and a build added it to four more. A fix of the mode of the introduced case gave exit code 0.
- Cause: once the baseline had the added bug, its cases joined the muted group. Their variant was known, so nothing replayed them on the muted build. Each variant also got only one case, which could have the muted mode, and one run could fill every sample key.
- Fix: after a muting, a cause that was introduced gets a case for each value of a setting, and each is replayed on earlier builds. An absence on the muted build suspends the muting, and that case is retested until it passes. A value without such a replay suspends it too. With a baseline, workers offer the first sighting of each value, and reduce each cause once for each value.
- Cost: those cases and replays, until the introducing campaign is archived. With a baseline and alternative settings, up to three more findings for each value, and for each cause and value.
- Still open: values are covered, not their combinations, whose number would multiply the work of a drain. `findingWithAnotherCombinationIsNotMutedWithoutAReplayOnTheMutedBuild` is expected to fail. Without a bundle, no replay on the muted build is possible, and the remainder stays muted: a model reviewer showed that a suspension then fails builds with only the muted bug (`fixOfAnIntroducedBugRestoresTheMutingWithoutARetainedBuild`).
- Test: `MutingScopeTest.remainderOfAnIntroducedBugIsNotMutedWithTheOlderGroupOfItsCause`, `findingWithAnotherSettingIsNotMutedWithoutAReplayOnTheMutedBuild` and the tests after it, `SettingSampleTest`, `SightingExaminerTest.causeIsSampledUnderEachValueOfASettingIfThereIsABaseline`.
