# A crash in a variant was dropped

- **Found by:** an independent model tester of sequences of nights
- **Symptom:** `replay` and `bisect` exited 0 although the target crashed in the variant with four times the counts.
- **Cause:** `VariantSearch` kept only failures of the case's type, and its trials ignored a crash until it had occurred three
  times in a row.
- **Fix:** A variant returns any failure, and a crash, hang or error reply counts at once, also on a reused process. `replay` and
  `retest` exit 1, `bisect` exits 125, and a campaign stores a finding. `retest` and campaigns, which judge a build, also keep
  other anomalies in the original finding, at the cost of one more replay. `replay` and `bisect` judge one bug and ignore them: a
  long history shows every bug of a build, so no fix of one of several bugs could pass.
  `bisect --control` ignores a failure that the control has too, since an old crash would otherwise skip every good commit.
- **Test:** `AbsenceTest.crashInAVariantIsAnotherFailure`, `anomalyOnOtherTransactionsOfTheOriginalIsAnotherBug`,
  `ReplayEvidenceIT.bisectSkipsAFailureInAVariantUnlessTheControlHasIt`
