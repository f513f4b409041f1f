# After a resumption, no night exited 1 for an added bug

- Found by: an independent model tester of the operator's tools.
- Symptom: a night that had exited 3 became the baseline once a resumption had published its cases.
- Cause: `BaselinePolicy` used results that came after the verdict.
- Fix: the leader logs its decision before it resumes a campaign.
- Test: `DeliveredVerdictTest.comparisonThatAResumptionCompletesMakesNoBaseline`.
