# Without a bundle, a constant `BUILD` reply lets a muting cover an added bug (nights-22)

- Found by: a model tester that reviewed the fixes of nights.
- Symptom: a build was replaced in place and answered `BUILD` as before. Its added bug became a new variant of a muted group, and the night exited 0.
- Cause: `CampaignRecord.seemsUnchangedSince` has nothing that tells the two builds apart.
- Fix: each worker reports a `ProgramDigest` of the running target's files, and a different digest is a changed build. `bin_dir` and the JDBC options count too. Counting every build without a bundle as changed was rejected: it fails an unchanged build whenever fuzzing finds a further variant of its muted bug. Cost: each worker reads those files once per campaign, a seed's result has a new field, and an unrelated file beside the program counts as a change. The digest includes the code on an interpreter's search path, such as `PYTHONPATH`.
- Test: `MutingScopeTest.variantOfABuildThatWasReplacedInPlaceIsNotMuted`, `ProgramDigestTest`.

From the second night with a baseline that did not start, a muting also covered builds that nothing had compared. Now each such build fails one night, and the second night becomes the baseline (`MutingScopeTest.secondChangedBuildWithoutItsBaselineIsNotMutedAndReplacesThatBaseline`).

Still open: an interpreter closes a script after reading it, so `/proc` does not show a script whose path only the program knows. Hashing every subdirectory was rejected, since data and reports would end the mutings of an unchanged build. Such a target needs a bundle or `BUILD`. `ProgramDigestTest.digestChangesWithAScriptWhosePathOnlyTheProgramKnows` is expected to fail.
