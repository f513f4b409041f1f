# `doctor` passed targets that ignore their own writes

- **Found by:** An independent model tester of the clients.
- **Symptom:** A scan without the transaction's inserts, a read that ignored its delete, and `+OK` for an unknown command all passed.
- **Cause:** The rules read only in later transactions, and sent no unknown command.
- **Fix:** The rules of `append`, `delete`, `scan` and `lock` also read inside the writing transaction, and a rule sends an unknown command.
- **Test:** `DoctorTest.ignoredOwnWriteOrUnknownCommandIsReported`.
