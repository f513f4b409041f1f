# `doctor` failed a correct target for refusals beyond its declared limits

- **Found by:** An independent model tester of the clients.
- **Symptom:** With `transaction_writes: 4`, `transaction_bytes: 64` or `scan_rows: 3`, the check of `SCAN` failed, and the exit code was 3.
- **Cause:** That check writes six rows in one transaction and scans four.
- **Fix:** A check whose refused statement exceeds `target.limits` is skipped, with a warning.
- **Test:** `DoctorTest.refusalFailsACheckOnlyWithinTheDeclaredLimits`
- **Cost:** None.
