# Deleting a finding changed which night is the baseline

- Found by: `NightEventSimulationTest`, once its oracle tracked the possible baselines.
- Symptom: after `delete-findings`, a reported bug was `introduced` again, or a night without a comparison became the baseline, and its added bug passed `--fail-on introduced`.
- Cause: `BaselinePolicy` judged a night by the findings that were left.
- Fix: the leader logs its decision for each affected night before the deletion (`RecordComparison`, format 4). A late upload revokes it.
- Test: `DeliveredVerdictTest.deletionDoesNotChangeTheBaseline`.
