# Another client's statement hid the hang of a disconnected client

- **Found by:** An independent model tester who reviewed the fixes.
- **Symptom:** Beside an idle transaction, a third client's slow read made the proxy cancel a hung statement, and exit with 0.
- **Cause:** `ProxySource.findAbandonedWaiter` took an outstanding statement of any age for a lock waiter, and nothing examined the cancelled one.
- **Fix:** That statement must have been outstanding for `statement_timeout` too. After the run, `CancellationCheck` repeats the transactions
  that overlapped the wait, and rolls back the idle ones in place of the disconnect. A hang then joins the recording. A statement that no longer
  blocks may have had an intermittent hang, so the run is inconclusive. After a signal, such an exception ended the proxy with code 143 and no
  message; `ProxyCommand` now reports it first.
- **Test:** In `ProxyVerdictIT`: `slowStatementDoesNotHideTheHangOfADisconnectedClient`, `blockedStatementDoesNotHideTheHangOfADisconnectedClient`,
  `cancelledStatementThatWaitsForNoLockInItsRepetitionIsInconclusive`
- **Cost:** A client waits for `statement_timeout` before it gets the locks of a disconnected waiter. A real lock wait that depends on rows which
  have changed since gives exit code 3.
