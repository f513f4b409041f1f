# operator-15: `delete-findings ID-masked` deleted nothing

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** In an archived campaign it printed "Deleted".
- **Cause.** The check removed the suffix, and the deletion did not.
- **Fix.** The id is refused, as in a live campaign, and the message names the finding.
- **Test.** `ArchiveApiTest.deletionRefusesTheIdOfAMaskedCase`.
