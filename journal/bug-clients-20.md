# clients-20: under `run`, the target gets `Bearer {secret:TOKEN}` literally

- **Found by:** an independent model tester of the clients and guards.
- **Symptom:** `doctor` resolved the reference, and `run` did not.
- **Cause:** `run` moved the whole text into a variable, whose value is not expanded again.
- **Fix:** Only the literal parts move into variables.
- **Test:** `SecretsTest.movedCredentialKeepsItsReference`.
