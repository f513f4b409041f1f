# A weaker writer excused write skew only under serializable

- **Found by:** an independent model tester of the checker
- **Symptom:** The correct serializable stand-in failed the weaker `repeatable-read`.
- **Cause:** The checker, the exact check and the verifier exempted that model from the rule.
- **Fix:** The exemption is gone.
- **Test:** `ModelVerdictTest`, `ModelImplicationTest`
