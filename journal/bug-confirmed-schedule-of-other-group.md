# A fixed flaky bug stayed `still-failing` through another group's bug

- **Found by:** an independent model tester of the operator's tools
- **Symptom:** A finding of a reliable bug had shrunk to the case of a flaky one. With the first muted and the second fixed, the night exited 1.
- **Cause:** The finding's confirmed schedule showed the reliable bug, and `RetestTask` counted it for the flaky case.
- **Fix:** The confirmed schedule does not count while the finding's masked case fails, which is retested in its own group. Causes
  cannot decide this: a task that stands for a flaky case's timer changes the cause too.
- **Test:** `ChangedCampaignTest.confirmedScheduleDoesNotCountWhileTheMaskedCaseOfItsFindingFails`
