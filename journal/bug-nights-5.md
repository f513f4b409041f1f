# A muted bug that returned stayed muted (nights-5)

- Found by: an independent model tester of sequences of nights.
- Symptom: a bug was muted, fixed and added again, and `--fail-on any` exited 0.
- Cause: only the routing of new cases looked at a return. It missed a return that only a retest showed, an inherited muting, an undecided night of the fix and a deleted case.
- Fix: `MutingScope` ends a muting at the first failure after an absence, in a retest or on the baseline. `RegroupingPolicy` then stores the unmuting, so that it outlasts archiving. Cost: a user who accepts the returned bug mutes it again.
- Test: `MutingScopeTest.mutingEndsWhenTheBugReturns` and `mutingEndsAlthoughTheFixedCaseWasDeleted`.
