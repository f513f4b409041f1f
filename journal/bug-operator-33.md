# An archived campaign was skipped as the baseline (operator-33)

- Found by: an independent model tester of the operator's tools.
- Symptom: after 8 idle days, an unchanged build was compared with an older one, and a reported bug was `introduced` again.
- Cause: `BaselinePolicy` judged the latest campaign by its pruned records.
- Fix: the pruning stores that decision (`Pruning.baselineEligibility`, format 4). For a latest campaign that an earlier release archived, the next submission reads the archive and logs the decision.
- Test: `DeliveredVerdictTest.campaignStaysTheBaselineAfterEveryCampaignIsArchived`.
