# The refusal of a declared limit was a hang

- **Found by:** an independent model tester of the clients.
- **Symptom:** A correct target with `scan_rows` or `value_bytes` and kills got "the target refused a key".
- **Cause:** The final audit waits for a recovery, which repeats the operations of the latest failed transaction until they succeed.
- **Fix:** `FaultInjector` skips an operation whose refusal `LimitCheck` explains.
- **Test:** `ErrorClassificationTest.limitRefusalBeforeAWaitForRecoveryIsNoHang`.
