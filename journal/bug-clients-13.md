# An idle connection kept the proxy from ending a deadlock

- **Found by:** an independent model tester of the clients
- **Symptom:** With a spare connection in the client's pool, two deadlocked statements waited for ever.
- **Cause:** The executor applied no timeout while its source awaited input.
- **Fix:** `StallTimer` applies `statement_timeout` while every open transaction is blocked. A client's disconnect cancels its
  blocked statement after `statement_timeout` beside an idle transaction and another waiter. It does not otherwise, because a client with a short
  timeout would then hide a hang.
- **Test:** `ProxyVerdictIT.deadlockEndsBesideIdleClient`, `disconnectReleasesTheLocksOfAWaiterBesideIdleTransaction`
- **Cost:** None.
