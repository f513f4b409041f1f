# The proxy accepted COMMIT after its own error

- **Found by:** an independent model tester of the clients
- **Symptom:** A pipelined transaction with an unknown command committed its other writes.
- **Cause:** Only the target's errors set `mustRollBack`.
- **Fix:** Every error reply inside a transaction sets it.
- **Test:** `ProxyVerdictIT.malformedBeginAndCommitAfterErrorAreRefused`. A test of `ProxyIT` relied on the bug, and now
  rolls back after the error.
- **Cost:** None.
