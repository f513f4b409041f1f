# A kill kept the directories in `TMPDIR`

- **Found by:** An independent model tester of the connectors and fault injection.
- **Symptom:** A target found its unpacked directory empty at the restart, and exited.
- **Cause:** `PathUtils.cleanDirectory` deletes only files.
- **Fix:** The directory is deleted and created again.
- **Test:** `FaultReplayTest.killRemovesTemporaryDirectoriesWithTheirFiles`.
