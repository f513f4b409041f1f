# A bundle passed although an archived campaign had shown its bug (L36)

- Found by: a model that read the caveats of the manual.
- Symptom: an old bundle was tested again, its rare bug did not replay, and the night exited 0.
- Cause: pruning kept only the first and the last failures of a group.
- Fix: an archived campaign with a bundle keeps the id of one failing member of each group (`Pruning.failures`, format 4). Deleting that member withdraws the failure. Cost: about 30 bytes of state for each group and night. Campaigns that an earlier release archived have no such record.
- Test: `GroupEvidenceTest.archivedFailureCountsAgainstItsBundle`.
