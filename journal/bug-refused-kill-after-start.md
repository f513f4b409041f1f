# A kill directly after a start blocked its run

- **Found by:** A model developer, in long runs on real databases.
- **Symptom:** The kill found no process, and waited for the exit of a server that kept running.
- **Cause:** Before `setsid` the process is not in its session, and during `execve` its environment reads as empty.
- **Fix:** The started process also counts by its identifier.
- **Test:** `ProcessSessionTest`.
