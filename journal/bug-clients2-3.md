# A stored build started the new program from `PATH`

- **Found by:** An independent model tester.
- **Symptom:** Each night had its own directory on the inherited `PATH`. The stored baseline started the new build, so an added read skew passed.
- **Cause:** Copies were searched only below the entries of the present `PATH`.
- **Fix:** The manifest records the entries that held used files. For an earlier manifest, the directories of its copied programs are searched.
- **Test:** `ImplicitBundleTest.storedBuildRunsItsOwnProgramAfterThePathHasChanged`.
- **Cost:** The id of each implicit bundle changes once.
