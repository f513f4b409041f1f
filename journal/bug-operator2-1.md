# The wait for a build counted as fuzzing

- **Found by:** An independent model tester.
- **Symptom:** A download took as long as the `core_time`, and a build with a lost update passed after 282 transactions.
- **Cause:** Slot time counted a lease from its grant, and the worker downloads and unpacks builds inside a lease.
- **Fix:** A result states that time, and `WorkLedger` subtracts it. The campaign then returns to fuzzing.
- **Test:** `WorkPolicyTest.downloadOfTheBuildIsNoSlotTime`.
- **Cost:** A new optional field, `open_millis`, in results and in the log.
