# A file that a worker has in addition selects another build

- **Found by:** An independent model tester.
- **Symptom:** A launcher starts the newest of `releases/*`. `releases/2` appeared after the submission, and the broken first release passed.
- **Cause:** `ChangeDetector` checks only the files of the manifest.
- **Fix:** For each directory that the start lists below the working directory, the manifest has the entries of the types that it used. A worker with a
  further one runs the copy. The working directory itself and directories outside it are not checked.
- **Test:** `ImplicitBundleTest.fileThatIsAddedToAListedDirectoryIsDetected`.
- **Cost:** One more `stat` for each such directory.
- **Regression:** The same tester added an unrelated script beside a correct Python target with a subpackage, which gave exit code 1. The worker ran the copy, where
  `TestedBuild` linked no directory beside a recorded one, so a table that the first scan opens was missing. The copy now omits only the entries whose addition the check
  above detects. Test: `ImplicitBundleTest.copyOfTheTestedBuildHasUnusedEntriesThatAListedDirectoryHadAtSubmission`.
