# known-30: The fault check skipped the P5 rules when shrinking did not finish

- **Found by** a model's review of the tests.
- **Symptom.** A drill with a cause without a case passed `check-record`.
- **Cause.** `CompletionCheck` applied its rules only to campaigns without an unfinished task. `FaultRun` also resumed each campaign with a finding that awaited a retry.
- **Fix.** Only a cancelled campaign is exempt, and `FaultRun` resumes no campaign because of such a finding.
  A labeled case with races, batches, crashes or several nodes needed only 6 hits of 10, which a rate of 70% gives in 85% of the audits. It now
  takes a sequential test, which accepts that rate in at most 5%, and rejects the promised 90% in at most 0.1%.
- **Test.** `RecordCheckerTest.unfinishedDrainIsNotExemptFromTheCompletionRules`, `SampledAuditTest`.
- **Left.** Those cases are replayed by isofarm's own replayer, since the audit's plain client injects no faults and races no statements.
