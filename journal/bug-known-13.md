# A target that lags got a lost commit

- **Found by:** a review of the journal
- **Symptom:** A lag above a fifth of `statement_timeout` that spared new keys gave `lost-commit`.
- **Cause:** The audit waited only while its own new keys were invisible, and each wait was a quiet period that could complete a
  proof.
- **Fix:** The audit reads all missing writes again for the whole `statement_timeout`, in waits that are not steps, and only then
  adds the proof. Cost: that wait before each proof. A shorter wait after a build's first loss was rejected, since it would accuse
  late writes again. A case still has only the quiet period of a fifth: with the whole timeout, its 20 fresh replays would take
  over 3 minutes. A retest or a comparison that sees a loss therefore repeats it with a quiet period of the whole timeout
  (`VisibilityTimeout`). That costs one such wait on a build that loses the write, and one in each replay on a build that only lags.
- **Test:** `WriteAuditTest`, `LaggingBuildTest`
