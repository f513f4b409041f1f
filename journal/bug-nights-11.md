# The build range was wrong after a night that left only findings (nights-11)

- Found by: an independent model tester of sequences of nights.
- Symptom: `first_bad_build` was too late, and `last_good_build` was null.
- Cause: the range read only the replays of the group's first campaign, which had no case.
- Fix: `RangeEvidence` combines the replays of all campaigns since the last absence. No cost.
- Test: `GroupEvidenceTest.rangeUsesTheReplaysOfACaseFromALaterNight`.
