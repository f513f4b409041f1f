# The exported script accused a build that did not abort

- **Found by:** an independent model tester of the clients
- **Symptom:** It printed `reproduced: step 6 got '-ERR BEGIN inside a transaction'`.
- **Cause:** It lacked the repairs of a replay.
- **Fix:** It sends `ROLLBACK` after an error, after a statement that failed only in the recording, and before a `BEGIN` in
  an open transaction.
- **Test:** `PythonVerdictTest.transactionThatWasAbortedInRecordingIsRolledBack`
- **Cost:** None.
