# A control that no longer started kept fixed builds at exit code 3

- **Found by:** an independent model tester of sequences of nights
- **Symptom:** Without a bundle, every night after the deletion of the old checkout was inconclusive.
- **Cause:** `RetestTask` turned an absence without control replays into `unusable`.
- **Fix:** A control that cannot be opened or started counts as a missing one, so the verdict is `absent`.
- **Test:** `ChangedCampaignTest.caseIsAbsentIfOnlyItsControlDoesNotStart`
