# A fixed group lapsed after the task of its confirmed schedule was retired

- **Found by:** an independent model tester of the operator's tools
- **Symptom:** The retest was `inconclusive`, although the schedule had been absent before.
- **Cause:** The result had the replay counts of the flaky case, and the coordinator recognizes a retired feature by a count of zero.
- **Fix:** The result of a confirmed schedule that cannot be replayed has no runs.
- **Test:** `ChangedCampaignTest.groupStaysFixedAfterTheTaskOfItsConfirmedScheduleIsRetired`
