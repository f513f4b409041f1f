# A failed start discarded an earlier crash

- **Found by:** an independent model tester of the clients
- **Symptom:** `replay --attach --reset --runs 3` exited 3 with "Connection refused" after its first run had crashed the server.
- **Cause:** `ReplaySeries` judged a batch only after all of its replays had returned.
- **Fix:** Each replay is judged as it returns. A failed start ends a series or a search of variants that already has a failure,
  without an error.
- **Test:** `AbsenceTest.failedStartDoesNotDiscardAnEarlierFailure`
