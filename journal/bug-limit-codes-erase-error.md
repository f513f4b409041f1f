# The codes of correct refusals removed a recorded error

- **Found by:** an independent model tester of the clients.
- **Symptom:** A run with `request failed (4100)` at a valid delete passed, if three correct refusals with other codes followed.
- **Cause:** A fourth code replaces the failures by their template, which a correct refusal does not record.
- **Fix:** The codes of correct refusals do not count.
- **Test:** `ErrorClassificationTest.codesOfLimitRefusalsDoNotReplaceAnErrorCode`.
