# A replay of a case sent disabled requests

- **Found by:** an independent model tester, after the fix of [connectors-9](bug-connectors-9.md).
- **Symptom:** On a target that crashes at its disabled `WAITS`, `replay CASE` reported that crash instead of the case's lost update.
- **Cause:** The JSON form of a target omitted the disabled features, to keep them out of a build's id. That id lists its fields by name, so the omission was needless.
- **Fix:** The target stores them if there are any. Such a case or finding states format 6.
- **Test:** `FuzzIT.findingKeepsTheDisabledFeaturesOfItsCampaign`. `CampaignFileTest` asserted the omission, and now asserts the round trip.
- **Cost:** Earlier releases cannot read such a case.
