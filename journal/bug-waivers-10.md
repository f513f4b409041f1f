# A campaign passed on elapsed time

- **Found by:** Independent model testers, as waivers-10 and busy-machine-pass, and the tests, as slow-start-floor.
- **Symptom:** A campaign of 8 h that started 25 s before its deadline passed. So did a build that drops every delete, after slow starts and 384
  statements, and one that closed the connection at 7 of 126 deletes. `UnknownOutcomeIT` passed a build with an undeclared limit after 367
  transactions.
- **Cause:** The floor counted slot time, which includes starts and a busy machine's waiting, and a deadline lowered it without a bound.
- **Fix:** See [evidence-floor](evidence-floor.md).
- **Test:** `FuzzingExtensionTest`, `WorkPolicyTest.campaignThatIsSubmittedShortlyBeforeItsDeadlineIsInconclusive`, `UnknownOutcomeRatesTest`, and
  `UnknownOutcomeIT` with its default settings again.
  `LostWorkersTest` had a `duration` of an hour with a deadline of 200 s, which is this bug. Its `duration` is now 200 s. A seed of `WorkPolicyTest` has 8,000
  operations instead of 4,000, so that its campaigns still depend only on slot time.
- **Cost:** A short campaign on a slow target lasts until it has 2,500 operations, which is about 7 slot-minutes at 100 ms a statement.
