# The baseline ran with the branch's value of a setting

- **Found by:** An independent model tester.
- **Symptom:** main listed two correct values of a setting, and the branch had one that causes write skew. The case "also failed on the baseline", and the branch passed.
- **Cause:** A stored build got the finding's value of every setting that either side listed, even one that it never had.
- **Fix:** `TargetSpec.restrictSettingsTo` replaces such a value by the stored build's own, at the same index of its list. Settings are part of a build, so a bug that only a new
  value shows is `introduced`.
- **Test:** `AlternativeSettingsTest.storedBuildRunsOnlyWithItsOwnValues`.
- **Cost:** An old bug that an added value uncovers fails the gate until it is waived.
