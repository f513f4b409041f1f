# `retest` and `bisect` ignore a corrected model (open)

- **Found by:** an independent model tester of the fix of core-12
- **Symptom:** Both commands exit 1 for an anomaly that the model of `--campaign` allows.
- **Cause:** Like `replay`, they use the case's level and model. Only a campaign's retests use `CaseMigration`.
- **Fix:** Not attempted, for lack of time. It would also change the level for users whose `--campaign` file only names a target.
- **Test:** `ReplayEvidenceIT.retestUsesTheModelOfItsCampaign`, expected to fail
