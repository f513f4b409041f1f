# checker-17: a skipped Jepsen write to a composite key is an anomaly

- **Found by:** an independent model tester of the connectors.
- **Symptom:** A nil read after `{:f :delete, :value [1 2]}` was a stale read. A read of `7` after a write of `+7` was an internal error.
  A nil read after `{:f :truncate, :value nil}` was a stale read too.
- **Cause:** Only the scalars of a skipped value counted as keys, and a normalized integer was interned as text.
- **Fix:** A skipped collection may have written every composite key, and small integers have one token. An operation without a value
  may have removed every key if its name says so; such a file now exits 3. The file has no other sign of what it did, and excusing every
  such operation would leave a history with a `:reconnect` unchecked. So a removal with an unusual name can still cause an anomaly.
- **Test:** `FileVerdictTest.skippedWriteMayExplainAReadOfACompositeKey`, `skippedRemovalOfAllKeysMayExplainARead` and
  `integerWithASignEqualsThePlainOne`.
- **Namespaced maps:** The tokenizer skipped the prefix of `#:a{:b 1}` like a tag, so a read of `{:a/b 1}` was garbage. It now
  qualifies the keys. The tests are `namespacedMapEqualsItsExpansion` and `namespaceQualifiesOnlyTheKeysOfItsMap`.
