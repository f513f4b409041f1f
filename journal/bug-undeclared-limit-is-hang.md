# The refusal of an undeclared limit was a hang

- **Found by:** an independent model tester of the clients.
- **Symptom:** With kills, a target that answers long keys with "key too large" got "the target refused a key".
- **Cause:** The audit reads such a key, and the wait for recovery after the refusal requires that the read succeeds.
- **Fix:** `LimitCheck` judges both the recorded error and the last error of the repetitions.
- **Test:** `ErrorClassificationTest.limitRefusalBeforeAWaitForRecoveryIsNoHang`.
