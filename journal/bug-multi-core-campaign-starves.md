# A campaign with several cores got no slot beside many small ones

- **Found by:** An independent model tester.
- **Symptom:** Priority 50 with `cores: 2` ran no seed in 75 s beside five campaigns of priority 1 on four slots.
- **Cause:** A free slot was reserved only against a campaign with more cores for its priority. One of the five always had none, and took each slot.
- **Fix:** The reservation follows the fair order, with its half core, starvation and ties. The condition of [cluster-3](bug-cluster-3.md) still applies.
- **Test:** `PlacementTest.highPriorityWithTwoCoresGetsSlotsBesideMoreCampaignsThanSlots`.
- **Cost:** Reserved slots are idle until the job has all its cores. On four slots, the campaign with priority 50 got all of them, against a fair share of 91%.
