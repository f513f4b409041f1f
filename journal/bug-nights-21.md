# An added setting held the baseline for good (nights-21)

- Found by: a model tester that reviewed the fixes of nights.
- Symptom: after a campaign gained a `{setting:NAME}` with alternatives, an old bug gave exit code 3 with `--fail-on introduced` in every night.
- Cause: the baseline lacks the placeholder, so no new case had a comparison, and the fix of nights-2 skipped every later campaign.
- Fix: such a campaign becomes the baseline if each undecided group has an older case that fails on the former baseline. It exits 3 once. A new group still holds the baseline until it is fixed or muted.
- Test: `DeliveredVerdictTest.addedSettingHoldsTheBaselineOnlyForAGroupThatTheBaselineMayLack`.
