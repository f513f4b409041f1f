# A stronger model revived a muting, and passed a rejected build

- **Found by** an independent model tester, with two scripts.
- **Symptoms.** The campaign file changed from `serializable` to `strict-serializable`. A muted bug that one build had fixed and the next brought back exited with 0.
  And an unchanged build with a failure that never replays exited with 3, 3 and then 0.
- **Cause.** The rules that keep a fix and a failure across a change of limits required an equal model.
- **Fix.** They require only an equal `isolation`. A retest first asks whether the present model allows the stored history, so any other result shows that the model forbids it, and the gate needs no order of models.
  A fix at the finding's own level also outlasts a change of the level. The lost sightings and archived rejections of a build have no history to check, so they count under any model that implies theirs.
- **Result.** Both scripts pass, in one run each. The first had shown the bug in 4 of 5 runs.
- **Cost.** None in speed or format. A weaker model that still forbids an unreplayable failure no longer lets its build pass.
- **Left.** A deleted finding cannot be retested, so it counts only under its own model until its campaign is archived (`GateTest.deletedFindingRejectsItsBuildUnderAStrongerModel`, expected to fail).
- **Tests.** The three scenarios "A stronger ..." in `retests.txt`, and `WaiverEditTest.lostSightingCountsUnderAStrongerModel`.
