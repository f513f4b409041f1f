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
- **Cost:** A client waits for `statement_timeout` before it gets the locks of a disconnected waiter.
- **Review:** An independent model tester got exit code 3 on a correct server, which granted a lock to another waiter in the repetition. A wait now also
  counts as explained if it recurs at first, or another transaction used its key (`waitForAKeyOfAnOpenTransactionNeedNotRecur`). An intermittent hang
  of such a statement cannot be told from a lock wait once it is cancelled. Repetitions use the run's trained timeout.
- **Second review:** A model review found five more defects, each now fixed. The tests are in `ProxyVerdictIT`.
  - A statement that a slow predecessor delayed counted as blocked (`slowEarlierStatementDoesNotHideHang`).
  - A use of its key after its release explained its wait (`laterReadOfTheSameKeyDoesNotHideHang`).
  - Clients that disconnect before `statement_timeout` never caused a cancellation (`clientWithAShortTimeoutGetsTheLocksOfADisconnectedWaiter`).
  - The inconclusive run wrote no recording (`cancelledStatementThatWaitsForNoLockInItsRepetitionIsInconclusive`).
  - A campaign repeated such a seed like a failed start. It now ends as failed.
- **Third review:** The first of these fixes gave exit code 3 on a correct server with page locks. The repetition now releases the statements that
  were still blocked after those that had replied (`repetitionGrantsPageLocksInTheOrderOfTheRun`).
- **Open:** `intermittentHangOnTheKeyOfAnOpenTransactionDoesNotPass` is expected to fail: every reply equals that of a correct, locking server.

## Replacement

Three reviews each added a special case to `CancellationCheck`, and the last hole had "no fix": once a statement is cancelled, nothing shows whether
it hung. The mistake was to cancel it. The proxy now rolls back the idle transaction that may hold the lock, and answers its client with `-ABORTED`,
which the protocol allows at any statement. A lock wait then ends, and a statement that stays blocked is a hang with exit code 1, where it was 3 or 0.
`CancellationCheck` and the inconclusive outcome are deleted. The cost is that an idle client loses its transaction.

Three tests still exited with 0 at first. With every transaction blocked, the executor suspects a deadlock and cancelled all waiters but the earliest,
and the hung statement happened to be the latest. That could hide a hang in ordinary fuzzing too. `StallVictims` now keeps the waiter whose key no
other waiter holds. Any survivor is safe for a correct target, since it has no holder left.
