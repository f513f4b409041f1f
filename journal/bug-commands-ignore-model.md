# `retest` and `bisect` ignored a corrected model

- **Found by:** an independent model tester of the fix of core-12
- **Symptom:** Both commands exited 1 for an anomaly that the model of `--campaign` allows.
- **Cause:** Like `replay`, they used the case's level and model. Only a campaign's retests used `CaseMigration`.
- **Fix:** `LocalTarget.retestCase` migrates the case too. Cost: a `--campaign` file that was only meant to name a target now also sets
  the level, so both commands warn of a difference. `replay` keeps the case's level, as documented.
- **Test:** `ReplayEvidenceIT.commandUsesTheModelOfItsCampaign`
