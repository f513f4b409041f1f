# Retests ignored a lowered `max_faulty_nodes`

- **Found by:** an independent model tester.
- **Symptom:** A pair in memory failed a night by the loss of both nodes. After the user had set `max_faulty_nodes: 1`, as the manual says, every later build still exited with 1.
- **Cause:** Retests killed both nodes, and the tolerance was no part of the guarantee under which evidence counts.
- **Fix:** A schedule is allowed if it faults more nodes between two recoveries than a limit that is lower than its own campaign's. A case of the same limit is never allowed, since a reduction can remove its wait for a recovery.
  Evidence counts only under equal `max_faulty_nodes` and `rejoin`, so raising the limit brings the failure back. A hang's evidence also needs an equal `start_timeout`.
- **Result:** The tester's second night exits with 0.
- **Left:** Faults of links are not counted, so such a case keeps failing until it is muted.
- **Tests:** `CaseMigrationTest.caseWithMoreFaultyNodesThanALoweredLimitIsAllowed`, `GroupStatusTest.failureIsAllowedOnlyWhileTheFaultToleranceIsLower`.
- **Cost:** After a change of `max_faulty_nodes` or `rejoin`, every failure is retested.
