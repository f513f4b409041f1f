# checker-17: a skipped Jepsen write to a composite key is an anomaly

- **Found by:** an independent model tester of the connectors.
- **Symptom:** A nil read after `{:f :delete, :value [1 2]}` was a stale read. A read of `7` after a write of `+7` was an internal error.
- **Cause:** Only the scalars of a skipped value counted as keys, and a normalized integer was interned as text.
- **Fix:** A skipped collection may have written every composite key, and small integers have one token.
- **Test:** `FileVerdictTest.skippedWriteMayExplainAReadOfACompositeKey` and `integerWithASignEqualsThePlainOne`.
