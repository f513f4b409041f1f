# known-30: The fault check skipped the P5 rules when shrinking did not finish

- **Found by** a model's review of the tests.
- **Symptom.** A drill with a cause without a case passed `check-record`.
- **Cause.** `CompletionCheck` applied its rules only to campaigns without an unfinished task. `FaultRun` also resumed each campaign with a finding that awaited a retry.
- **Fix.** Only a cancelled campaign is exempt, and `FaultRun` resumes no campaign because of such a finding.
- **Test.** `RecordCheckerTest.unfinishedDrainIsNotExemptFromTheCompletionRules`.
- **Left.** Cases of races, batches, crashes and several nodes are still audited with isofarm's own replayer, at 6 hits of 10.
