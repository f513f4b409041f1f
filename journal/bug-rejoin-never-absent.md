# rejoin-never-absent: with `rejoin: restart`, a case with a pause was never absent

- **Found by:** an independent model tester of the clients.
- **Symptom:** On a correct build, `replay` exited with 3: "without concurrency, BEGIN got -CLOSED".
- **Cause:** The serial run read after the faults on a session without a `connect` step. A replay opens such a session before its first step,
  and the restart within `await-recovery` closed it.
- **Fix:** That session connects after the recovery.
- **Test:** `FaultRetestTest.serialRunConnectsItsReaderAfterTheRecovery`.
