# Another failure on the baseline was reported as an absence

**Found by** an independent model tester.

**Symptom.** A write skew was `introduced` and "absent on the baseline", where its schedule failed as `no-valid-order`.

**Cause.** The gate covered such a case if any case of its cause failed on that build, and otherwise called it absent. Neither follows.

**Fix.** The comparison removes the statements that the failure does not need on the tested build, and compares again. That decides the common situation, in which a bug that has been fixed since shows in a needless read. If the other failure remains, the exit code is 3 until a later build is muted or accepted.

**Test.** `BuildComparisonTest.fixedBugOfTheOlderBuildDoesNotHideTheRemainingOne` and `statementOnWhichTheOlderBuildCrashesIsReplaced`, and the weakening `HIDDEN_COMPARISON_COVERS`.

**Cost.** A stored campaign that had passed by the cause now shows 3, as `c4` of `testdata/format-5` does for one group.
