# clients-5: a password with punctuation is published

- **Found by:** an independent model tester of the clients and guards.
- **Symptom:** Of `--password=k&rest` only `k` was replaced, and nothing of a URL password with `/`.
- **Cause:** The pattern ended a value at the separators of a URL query, even in a whole option.
- **Fix:** A command word `-NAME=VALUE` with the name of a credential is hidden whole. The password of a URL may contain `/`, unless it
  starts with digits and `/`, which is a port and a path. A word that starts with `--` still counts as the next option.
- **Test:** `SecretsTest.credentialWithPunctuationIsHiddenWhole`.
