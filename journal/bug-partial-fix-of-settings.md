# The remainder of a partly fixed bug was muted with an older bug

- Found by: an independent model tester of the operator's tools.
- Symptom: a bug was muted in one mode, and a build added it to four more. A fix of the mode of the introduced case gave exit code 0.
- Cause: once the baseline had the added bug, its cases joined the muted group. Their variant was known, so nothing replayed them on the muted build.
- Fix: after a muting, every case of a cause that was introduced is replayed on earlier builds. An absence on the muted build suspends the muting, and that case is retested until it passes. Cost: those replays, until the introducing campaign is archived.
- Still open: a night whose cases all have the muted mode passes, since each variant gets one case. A case for each combination of settings would multiply the work of a drain, and was not tried. `MutingScopeTest.findingWithAnotherSettingIsNotMutedWithoutAReplayOnTheMutedBuild` is expected to fail.
- Test: `MutingScopeTest.remainderOfAnIntroducedBugIsNotMutedWithTheOlderGroupOfItsCause`.
