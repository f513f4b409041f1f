# With --reset, the exported script passed a bug that depends on the process

- **Found by:** an independent model tester who reviewed the fixes
- **Symptom:** It exited 0 on 11 of 16 servers with `process-coin-toss`.
- **Cause:** The run count follows from the hit rate on fresh instances, but all runs used one process.
- **Fix:** With `--port`, a failure that missed a replay gives exit code 3 instead of 0.
- **Test:** `PythonVerdictTest.oneProcessDoesNotShowAbsenceOfFlakyFailure`
- **Cost:** None.
