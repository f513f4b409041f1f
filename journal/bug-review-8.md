# Exported programs outwaited a lock timeout

- **Found by:** an independent model tester who reviewed the fixes
- **Symptom:** The script exited 0 on a broken build without `waits` whose lock timeout is 0.3 s.
- **Cause:** It waited 0.5 s for a statement to reach its lock, and took the abort for absence.
- **Fix:** After an unrecorded abort during a recorded lock wait, the script repeats the run with a quarter of the wait, down
  to 10 ms. The Java program exits 3.
- **Test:** `PythonVerdictTest.lockTimeoutDoesNotHideAnomalyAfterLockWait`,
  `JavaExportIT.abortDuringRecordedLockWaitIsInconclusive`
- **Cost:** The Java program also exits 3 on a fixed build that aborts at once where the recording waited.
