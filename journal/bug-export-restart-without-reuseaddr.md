# export-restart-without-reuseaddr: an exported script took a failed bind for a crash

- **Found by:** an independent model tester of the fixes.
- **Symptom:** In a case with a kill, the Python script exited 1 on a correct server without `SO_REUSEADDR`.
- **Cause:** The killed server's connections occupied its port, so its restart exited.
- **Fix:** If a server could not bind a reserved port, its exit after a restart is inconclusive while a socket is on its port. The message
  names `SO_REUSEADDR`, which the manual requires for faults.
- **Test:** `PythonVerdictTest.restartOfAServerWithoutAddressReuseIsNoCrash`.
