# A lost sighting of an archived campaign passed

- **Found by:** A model's reading of the code, and then a test of the coordinator.
- **Symptom:** A campaign lost a sighting and was archived. A retry of its build found only a muted bug with another fingerprint, and exited with 0.
- **Cause:** Archiving dropped the fingerprints without a finding, so any finding of the build stood for the lost one.
- **Fix:** The counts of lost fingerprints stay in memory, in each campaign that has them. A campaign that was archived before format 6 has only their number, and keeps the old rule.
- **Test:** `WaiverEditTest.lostSightingOfAnArchivedCampaignNeedsAFindingOfItsFingerprint`.
- **Cost:** One count for each lost fingerprint stays in the coordinator's memory, and in format 6.
