# A night without a usable baseline hid an added bug in a muted group

- Found by: an independent model tester of the operator's tools.
- Symptom: that night exited 0 and became the baseline, so no later night reported the bug.
- Cause: muted groups needed no comparison, even after a worker had abandoned it.
- Fix: a muting does not cover the first such night of a changed build, so the next night tries that baseline again. A second failure gives it up, since it may never start again. Cost: the night exits 3 with `--fail-on introduced`, and 1 with `any`, even without an added bug.
- Test: `MutingScopeTest.mutingDoesNotHideAnAbandonedComparison`.
