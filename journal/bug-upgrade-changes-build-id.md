# An upgrade gave a rejected build another id

- **Found by:** An independent model tester, as a regression of [the doubt about long modes](bug-upgrade-gives-accepted-build-new-value.md).
- **Symptom:** 4024f1f8 rejected a build with `CLUSTER_TOKEN: test-cluster` for a failure that never replays. After the upgrade, the unchanged build exited with 0.
- **Cause:** A token of words got a variable with the suffix `_OPTION`. The variable's name is a part of the build's id, so the failures belonged to another build, and lapsed.
- **Fix:** The suffix is reverted. That release recorded no value, so one id cannot be both equal for an unchanged value and different for a changed one.
  The bug that returns needs a change of the option in the first run after the upgrade, which an upgrade step rules out. This one needed no change at all.
- **Left:** A short value such as `--fencing-token=strict` is now stored, where that release stored a variable, so such a build gets another id too. This follows from the stored targets, and was not run on the programs.
  A fix needs a third relation in the gate, for builds that may be equal, under which rejections count and waivers do not. It was not built.
- **Tests:** `SecretsTest.targetWithATokenIsStoredAsInFormat5`, and `targetWithAShortModeIsStoredAsInFormat5`, which is expected to fail.
- **Cost:** The limit upgrade-gives-accepted-build-new-value again covers every value but a short word or number.
