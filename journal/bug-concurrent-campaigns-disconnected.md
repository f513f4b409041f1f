# concurrent-campaigns-disconnected: a campaign that shares the farm passes without most workers

- **Found by:** an independent model tester of the core.
- **Symptom:** Two campaigns shared three workers, of which two were disconnected 45 s before the deadline. Both exited 0 with findings in
  the spools.
- **Cause:** The campaign's seeds on silent workers were compared with the connected slots of the whole farm.
- **Fix:** A campaign also fails if one of its seeds is on a silent worker, and more workers are silent than connected.
- **Test:** `CampaignRulesTest.campaignWithFewSlotsFailsIfMostWorkersAreDisconnected`.
