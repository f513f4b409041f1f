# A file that a worker has in addition selects another build

- **Found by:** An independent model tester.
- **Symptom:** A launcher starts the newest of `releases/*`. `releases/2` appeared after the submission, and the broken first release passed.
- **Cause:** `ChangeDetector` checks only the files of the manifest.
- **Fix:** None yet. [tested-build](tested-build.md) has the options.
- **Test:** `ImplicitBundleTest.fileThatIsAddedToAListedDirectoryIsDetected`, which is expected to fail.
