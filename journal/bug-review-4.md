# review-4: dropped blind overwrites are mostly missed under `transaction_writes: 6`

- **Found by:** an independent model tester of the fixes.
- **Symptom:** 1 of 6 seeds found them, against 5 of 6 at 1a22492c.
- **Cause:** The audit wrote 8 keys in one transaction, which the target refused.
- **Fix:** `AuditLimits` sizes the transactions and keys of every audit by `limits`. With `transaction_writes: 1` no transaction can write a
  key and its witness, so a quiet period orders the repetition, which runs with and without an unrelated read.
- **Test:** `WriteAuditTest.staysWithinTheDeclaredLimits` and `provesLossesWithOneWritePerTransaction`.
