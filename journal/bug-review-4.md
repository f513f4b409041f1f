# review-4 (open): dropped blind overwrites are mostly missed under `transaction_writes: 6`

- **Found by:** an independent model tester of the fixes.
- **Symptom:** 1 of 6 seeds found them, against 5 of 6 at 1a22492c.
- **Cause:** By reading: `OrderedRepetition` writes 8 keys in one transaction, whatever the limits.
- **Fix:** None yet.
- **Test:** None yet.
