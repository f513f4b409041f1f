# The webhook missed a bug that returned after a skipped night

- Found by: an independent model tester of the operator's tools.
- Symptom: a `regressed` and `introduced` group got no call.
- Cause: `Announcements` tested only the absence on the baseline.
- Fix: it uses the report's rule for `introduced`.
- Test: `DeliveredVerdictTest.bugThatReturnsAfterACancelledNightIsAnnounced`.
