# A replay of a case sends disabled requests (open)

- **Found by:** an independent model tester, after the fix of [connectors-9](bug-connectors-9.md).
- **Symptom:** On a target that crashes at its disabled `WAITS`, `replay CASE` reports that crash instead of the case's lost update. With `--campaign` it reproduces.
- **Cause:** The disabled features are no part of a build's id, so the stored target omits them, and a case stores only that target.
- **Not fixed.** The origin of a finding needs a field of its own. A stored build also keeps its own campaign's list, which may let a retest say `fixed` after a feature was disabled; that lead is unconfirmed.
- **Test:** `FuzzIT.findingKeepsTheDisabledFeaturesOfItsCampaign`, expected to fail.
