# concurrent-campaigns-disconnected: a campaign passes without most workers

- **Found by:** two independent model testers of the core.
- **Symptom:** Of three workers, two were disconnected before the deadline with findings in their spools. The campaign exited 0 if it shared
  the farm with another, or if only one of the two had expired (lost-and-silent-majority).
- **Cause:** The campaign's seeds on silent workers were compared with the connected slots of the whole farm, and the count of lost workers
  had only expired ones.
- **Fix:** If a silent worker holds a seed of the campaign, `LostWorkers` counts all silent workers as lost.
  The campaign also fails if more workers are silent than connected.
- **Test:** `CampaignRulesTest.campaignWithFewSlotsFailsIfMostWorkersAreDisconnected`, `campaignWithAFindingFailsIfMostWorkersAreSilent`.
- **Later:** [work-floor.md](work-floor.md) replaced this fix with a stricter rule.
