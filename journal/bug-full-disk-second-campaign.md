# full-disk-second-campaign: one campaign's spool hid the sightings of another

- **Found by:** an independent model tester of the core.
- **Symptom:** The replicas' disks were full, and a worker held a finding of an earlier campaign. The next campaign sighted a bug and exited 0.
- **Cause:** The refused upload counted as an outage, and each flush began with that campaign, so the next one's sightings were never offered.
  A heartbeat announced a sighting only if a single campaign had unsent data.
- **Fix:** A flush begins after the campaign that met the last outage. A heartbeat names the campaigns with unsent sightings.
- **Cost:** The heartbeat has a new optional field.
- **Test:** `OutboxTest.refusedUploadOfOneCampaignDoesNotHoldBackTheOffersOfAnother` and
  `CampaignRulesTest.announcedSightingCountsBesideTheSpoolOfAnotherCampaign`.
