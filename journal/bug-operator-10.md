# Deleting a finding erased its group's fix (operator-10)

- Found by: an independent model tester of the operator's tools.
- Symptom: after `admin delete-findings` of the retested case, a regression was `still-failing`, and `--fail-on new,regressed` exited 0.
- Cause: the deletion also removed the case's retests, which were the only evidence of the fix.
- Fix: each campaign keeps the verdict of deleted retests by group (`CampaignGrouping.deletedVerdicts`, format 4).
- Test: `MutingScopeTest.deletionOfTheRetestedCaseKeepsTheFix`.
