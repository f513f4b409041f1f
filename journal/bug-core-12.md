# An old case failed a correct build after a correction of the model or the checker

- **Found by:** independent model testers of the core, of nights (nights-12) and of upgrades (operator-32)
- **Symptom:** A write skew stayed `still-failing` under `snapshot-isolation`. A false alarm of an earlier version kept correct
  builds at exit code 1 or 3.
- **Cause:** Retests used the level and model of the case, and never checked its proof again.
- **Fix:** `CaseMigration` gives the case the campaign's level and model. If its recorded history then has no anomaly, the verdict
  is `allowed`, with the reason, and the group lapses. Replaying at the recorded level too was rejected, because that level can be
  the mistake that was corrected. So a bug that only the earlier level shows is absent.
- **Test:** `CaseMigrationTest`, `ChangedCampaignTest`, `BackdateTaskTest.baselineGetsTheIsolationLevelOfThePresentCampaign`
