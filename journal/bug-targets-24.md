# targets-24: a connection that closes after a slow step of another session passes

- **Found by:** an independent model tester of the connectors.
- **Symptom:** 203 closed connections after a compaction of 120 ms gave exit code 0.
- **Cause:** The fix of known bug 14 excused every connection that had been idle for 100 ms.
- **Fix:** `UnknownOutcomeCheck` repeats that session alone with a longer idle time, and excuses the hit only if it closes then too.
- **Test:** `ErrorClassificationTest.connectionThatASlowStatementClosesIsFailure`.
