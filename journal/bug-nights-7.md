# An added bug inherited an old bug's history (nights-7)

- Found by: an independent model tester of sequences of nights.
- Symptom: without a bundle, a build fixed one bug and added another. The new group was `still-failing`, and `--fail-on new,regressed` exited 0.
- Cause: the old bug's long histories also failed through the new bug, and followed their reproductions into its group.
- Fix: `VerdictMatrix.hasBugOf` moves a finding only with evidence that its build has the reproduction's bug: an unchanged build, replays of the group's histories with every recorded reply, or replays on the baseline or on that build. An equal proof was tried and is not enough, since a broader bug gives the same proof. Cost: without that evidence, a bug that left only pending findings is `new` once more.
- Test: `MutingScopeTest.reproductionInheritsHistoryOnlyIfTheEarlierBuildHasItsBug`.
