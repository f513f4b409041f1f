# An added bug inherited an old bug's history (nights-7)

- Found by: an independent model tester of sequences of nights.
- Symptom: without a bundle, a build fixed one bug and added another. The new group was `still-failing`, and `--fail-on new,regressed` exited 0.
- Cause: the old bug's long histories also failed through the new bug, and followed their reproductions into its group.
- Fix: `VerdictMatrix.hasBugOf` moves a finding only with evidence that its build has the reproduction's bug. Cost: without that evidence, a bug that left only pending findings is `new` once more.
- Test: `MutingScopeTest.reproductionInheritsHistoryOnlyIfTheEarlierBuildHasItsBug`.
