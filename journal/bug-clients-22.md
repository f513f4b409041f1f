# A malformed BEGIN ended the proxy

- **Found by:** an independent model tester of the clients
- **Symptom:** `BEGIN serializable read-only@x` ended the process, without a recording.
- **Cause:** The client's text reached the internal syntax of `TransactionMode`.
- **Fix:** `RequestRouter` uses `Request.parseWords`, and answers `-ERR`.
- **Test:** `ProxyVerdictIT.malformedBeginAndCommitAfterErrorAreRefused`
- **Cost:** None.
