# A weekly campaign's baseline was deleted before its next run

- Found by: a model that reviewed the fixes of nights.
- Symptom: with an old bug and `--fail-on introduced`, a campaign that ran less often than `--bundle-retention` had no baseline, and exited 3.
- Cause: `RetentionPolicy` kept only the bundles of active campaigns and open schedules.
- Fix: it also keeps each name's next baseline, for ten periods and until three later campaigns have been skipped. Cost: one more bundle for each name.
- Test: `VerdictMatrixTest.retentionKeepsTheBaselineOfTheNextCampaignForTenPeriods` and the test after it.
