# An error at the first `BEGIN` of each start passed

- **Found by:** An independent model tester.
- **Symptom:** A build answered its first three `BEGIN`s with an internal error, and accepted all later ones. A default campaign exited with 0 and "18 x refused isolation level".
- **Cause:** Any error before a run's first accepted `BEGIN` of a level counted as a lack of that level.
- **Fix:** A level that the run later accepts is supported, so its first refusal becomes a failure at that step. Limits, faults, sleeps and closed connections keep their own rules.
  To trust the set-up check for the campaign's level was rejected, since a replay on another build has had none.
- **Test:** `ErrorClassificationTest.refusalIsFailureOnceItsLevelIsAccepted`. The tester's campaign now exits with 1 and has a case.
- **Cost:** None in speed. The report still counts such refusals as excused, beside the finding.
