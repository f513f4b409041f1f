# `resume` turned a cancelled campaign into one that passes

- Found by: an independent model tester of the core.
- Symptom: a campaign that was cancelled after 9 s of 8 hours ended as `finished`, with exit code 0.
- Cause: the resumption overwrote the state.
- Fix: a further drain ends in the state of the first end.
- Test: `DeliveredVerdictTest.resumedCancellationEndsAsCancelled`.
