# A running campaign counted as a report

- Found by: an independent model tester of the core.
- Symptom: a bug of a long campaign that was later cancelled was `new` in no finished campaign.
- Cause: `wasReportedFailing` was true without an end.
- Fix: only a campaign that finished before the present one ended is a report.
- Test: `DeliveredVerdictTest.runningCampaignIsNoReportEvenAfterItHasFinished`.
