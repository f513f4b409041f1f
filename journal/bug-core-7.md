# A finding that arrived after the final report was never `new`

- Found by: an independent model tester of the core.
- Symptom: the next night called the group `still-failing` and exited 0 with `--fail-on new`.
- Cause: the upload reopened the campaign, which replaced the time of its end.
- Fix: a reopened campaign keeps its first end, and only findings before that end count as reported.
- Test: `DeliveredVerdictTest.findingThatReopensItsCampaignIsNewInTheNext`.
