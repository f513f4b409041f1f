# Another client's statement hid the hang of a disconnected client

- **Found by:** An independent model tester who reviewed the fixes.
- **Symptom:** Beside an idle transaction, a third client's read of 0.4 s made the proxy cancel a hung statement, and exit with 0.
- **Cause:** `ProxySource.findAbandonedWaiter` took an outstanding statement of any age for a lock waiter.
- **Fix:** That statement must have been outstanding for `statement_timeout` too.
- **Test:** `ProxyVerdictIT.slowStatementDoesNotHideTheHangOfADisconnectedClient`
- **Cost:** A client waits for `statement_timeout` before it gets the locks of a disconnected waiter.
- **Open:** A statement that does wait so long still causes the cancellation, after which a hang cannot be told from a lock wait
  (`blockedStatementDoesNotHideTheHangOfADisconnectedClient`, expected to fail). Exit code 3 after each cancellation would also
  apply to the correct target of `disconnectReleasesTheLocksOfAWaiterBesideIdleTransaction`.
