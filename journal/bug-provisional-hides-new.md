# An added bug in an older provisional group was never new

- Found by: an independent model tester of the operator's tools.
- Symptom: two nights ended with unreduced findings of one type, of an old and of an added bug. No night exited 1 with `--fail-on new,regressed`.
- Cause: the provisional group was `still-failing` in the second night. That night then counted as the report of the group to which its findings moved.
- Fix: such a night is no report of that group, even if its case fails on the older build, which the old bug can cause. A changed build's provisional group is also `new` if all its earlier findings are absent. Making it `new` on every changed build was rejected: an old bug that does not replay would fail every night.
- Cost: a bug can be `new` twice, as a provisional group and with its first reduction.
- Test: `MutingScopeTest.firstCaseIsNewIfItsFindingsWereReportedWithThoseOfAnOlderBuild` and the test after it.
- Open: after two such fixes, another model tester's script (provisional-still-hides-new) still had no exit code 1 in 2 of 3 runs. The probable cause is that an unreduced
  finding of the older build also fails through the added bug, whose case fails on the older build. The old finding then joins the new group, as that of
  an unfixed bug must. `MutingScopeTest.firstCaseIsNewIfAnOlderFindingAlsoFailsThroughTheAddedBug` has that sequence, and is expected to fail.
