# An added value of a setting gave exit code 3 in every night

- Found by: an independent model tester of the operator's tools.
- Symptom: the baseline refused the value, so an old group stayed at `introduced: null`.
- Cause: `BaselinePolicy` compared only the names of the settings.
- Fix: it also compares their values, the faults and the nodes.
- Test: `DeliveredVerdictTest.addedValueOfASettingDoesNotHoldTheBaseline`.
