# A partial fix of an introduced bug was `fixed` (nights-1)

- Found by: an independent model tester of sequences of nights.
- Symptom: the failing neighbors of an introduced case counted as another bug, so its group was `fixed` and the night could exit 0.
- Cause: the retest got the route key `introduced/KEY`, which never equals a neighbor's plain cause key.
- Fix: `RetestPolicy.createTask` passes the plain key. No cost.
- Test: `GroupEvidenceTest.retestOfIntroducedCaseGetsThePlainCauseKey`.
