# clients-18: an `env` value with a placeholder is not masked

- **Found by:** an independent model tester of the clients and guards.
- **Symptom:** A logged `--requirepass VALUE --port 5000` reached the case and the pages.
- **Cause:** The mask searched for the text before substitution.
- **Fix:** It also replaces each literal part and each line of 8 or more characters.
- **Test:** `SecretsTest.logMaskReplacesEnvironmentValueWithPlaceholder`.
