# An insert that its own transaction deleted was a lost commit

- **Found by:** an independent model tester of the checker
- **Symptom:** `lost-commit` on correct snapshot isolation with lagging snapshots.
- **Cause:** Every write of a transaction counted, and so did a read of its own value.
- **Fix:** Only the last write to a register counts, and only a read from the source's transaction.
- **Test:** `LostWriteTest`
