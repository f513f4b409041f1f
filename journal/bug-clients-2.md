# The exported script exited 0 on the build that produced its case

- **Found by:** an independent model tester of the clients
- **Symptom:** It missed a hang on a target without `waits`, an error of a class other than `-ERR`, a reply of the wrong
  type, and with `--port` a flaky bug that depends on its keys.
- **Cause:** A blocked step ended the run as a pass, only `-ERR` was an error, and runs on other keys counted as evidence.
- **Fix:** The script defers the steps of a blocked session, rolls back idle transactions, cancels deadlocked waiters and
  reports a sole waiter as a hang, as a replay does. It checks the class and type of each reply. With `--port`, absence needs
  `--reset`, as with `replay --attach`.
- **Test:** `PythonVerdictTest`
- **Cost:** `--port` without `--reset` exits 3 where it exited 0.
