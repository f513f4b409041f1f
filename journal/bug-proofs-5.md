# proofs-5: a late write was titled "lost commit"

- **Found by:** an independent model tester.
- **Showed as:** under a real-time model, an append that became visible after 4 s was said to violate read committed.
- **Cause:** `LossExperiment` accepted a loss after a constant 2 s, as in [proofs-1](bug-proofs-1.md).
- **Fix:** it waits for `statement_timeout`.
- **Cost:** 10 s instead of 2 s by default, once for each cause and variant whose stale read persists in a replay without a wait.
- **Test:** `RecoveryTitleTest.onlyAPermanentLossIsALostCommit`.
