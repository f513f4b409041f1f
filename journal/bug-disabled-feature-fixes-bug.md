# Disabling a feature made a bug `fixed`

- **Found by:** an independent model tester, as a lead. Its first script ran into the drain timeout, and confirmed nothing. With a shorter retest it did.
- **Symptom:** Two builds crashed in `WAITS`. The second night disabled `waits`, reported the crash as `fixed`, and exited with 0.
- **Cause:** The control kept the list of its own campaign, so it still got `WAITS`. On an unchanged build, the absence also gave the campaign a build id of its own, and so passed a rejected build.
- **Fix:** A stored build gets neither campaign's disabled features. Its own `maintain` is the exception: a task is a step of the schedule, and refusing it would make an old bug `introduced` once it is enabled.
  An absence after a feature was disabled does not show another build.
- **Result:** The second night exits with 3, because the control passes too. Muting the group ends that. A disabled `scan` never cleared a case either.
- **Rejected:** Giving a stored build exactly the tested list. It would be sent `WAITS` although its campaign disabled it, usually for a crash, which would spoil all of its comparisons.
- **Tests:** `BuildsTest.storedBuildGetsNoRequestThatEitherCampaignDisablesExceptForTheTasksOfASchedule`, `GroupStatusTest.absenceAfterAFeatureWasDisabledGivesNoOtherBuild`.
- **Cost:** A night after a feature was disabled exits with 3 until the group is muted.
