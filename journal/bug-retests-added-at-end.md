# retests-added-at-end: a campaign ended in the tick that added retests

- **Found by:** an independent model tester of the operator's tools, by reading.
- **Symptom:** A campaign finished with retests that no worker had been offered, which makes a correct build inconclusive.
- **Cause:** The retests of an earlier campaign's late findings and the end of the drain were decided from the same state.
- **Fix:** The end waits for the next tick, as it does after an edit of groups.
- **Test:** `OverlappingRetestTest.campaignDoesNotEndInTheTickThatAddsRetests`.
