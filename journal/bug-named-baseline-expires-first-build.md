# A campaign with a named baseline let the first build expire

- **Found by:** A model's reading of the code, and then a test of the coordinator.
- **Symptom:** The first build of a name was its baseline. If the name's latest campaign had `--baseline`, that bundle was deleted after one retention period instead of ten.
- **Cause:** Retention kept the waivers of the latest campaign, and an explicit acceptance. A named baseline replaces the implicit one among those waivers.
- **Fix:** The first build stays like an accepted one, for ten periods, unless every campaign of the name has a named baseline.
- **Test:** `GroupStatusTest.retentionKeepsTheFirstBuildAfterACampaignWithANamedBaseline`.
- **Cost:** Replicas keep one more build for each such name.
