# clients-19: the mask misses a short secret in a word, and a cut one

- **Found by:** an independent model tester of the clients and guards.
- **Symptom:** `-p{secret:NAME}` with a short value was printed, and so was the end of a secret at the start of a log's tail.
- **Cause:** Short values match only as whole words, and the log was cut before it was masked.
- **Fix:** The mask also knows the whole word around each reference. The tail omits its partial first line, up to 8 KiB.
- **Test:** `SecretsTest.logMaskReplacesShortSecretInsideItsWord`, `LogTailTest`.
