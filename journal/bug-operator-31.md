# A returned bug passed against an outdated baseline (operator-31)

- Found by: an independent model tester of the operator's tools.
- Symptom: a muted group without a case kept the baseline at an old build. A bug of that build was fixed and returned, had `introduced: false`, and the night exited 0.
- Cause: the fix of nights-2 also skipped campaigns whose only undecided groups were muted, and ignored what a skipped campaign had shown absent.
- Fix: `BaselinePolicy` ignores muted groups. A case that was absent on a build after the baseline is introduced, and its range begins there. No cost.
- Test: `DeliveredVerdictTest.mutedGroupWithoutAComparisonDoesNotHoldTheBaseline` and `bugThatReturnsAfterASkippedNightIsIntroduced`.
