# Without a bundle, a constant `BUILD` reply lets a muting cover an added bug (nights-22)

- Found by: a model tester that reviewed the fixes of nights.
- Symptom: a build was replaced in place and answered `BUILD` as before. Its added bug became a new variant of a muted group, and the night exited 0.
- Cause: `CampaignRecord.seemsUnchangedSince` has nothing that tells the two builds apart.
- Fix: open. Counting every build without a bundle as changed would fail an unchanged build whenever fuzzing finds a further variant of its muted bug. A fix needs a digest of the target's files from the workers. A bundle, or a `BUILD` reply with the commit, avoids it.
- Test: `MutingScopeTest.variantOfABuildThatWasReplacedInPlaceIsNotMuted`, expected to fail.
