# Campaigns with several cores overrode a priority

- **Found by:** An independent model tester.
- **Symptom:** Beside three campaigns of priority 1 with `cores: 2`, priority 50 had 15% to 19% of four slots, instead of 94%.
- **Cause:** A slot stayed idle for any larger job whose campaign had fewer cores for its priority. Without the half core of the fair order, every campaign without a lease had a load of 0.
- **Fix:** The larger job must also come first in the fair order, at the load that the holder has once it has freed all the cores that the job lacks. Comparing with the present load
  would keep three of four cores idle for a job that then loses the fourth. A starved campaign still comes first.
- **Test:** `PlacementTest.highPriorityKeepsItsSlotsBesideCampaignsWithTwoCores` and `coresDoNotIdleForAJobThatWouldLoseThem`.
- **Cost:** None is known. The added comparison was not timed.
