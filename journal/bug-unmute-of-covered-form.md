# `unmute` of a form of a muted race did nothing

- **Found by:** an independent model tester, as a lead.
- **Symptom:** A group that an experiment has matched with a muted race is muted. It joins the muted group only if all its findings are of the present campaign. Otherwise `unmute` succeeded, and the group stayed muted.
- **Cause:** `unmute` withdrew only the waivers that list the group's own findings.
- **Fix:** It also withdraws the mutings of each group that covers one of its reduced findings. That is what happens after a merge.
- **Regression:** A muted provisional group can hold two bugs. Unmuting one withdrew the whole muting, as a model tester suspected. Now only the findings with the covering cause count (`WaiverEditTest.unmutingOneCauseOfAMutedProvisionalGroupKeepsTheOther`).
- **Rejected:** Refusing the command and naming the other group. Two groups with one key can cover each other, and neither could then be unmuted.
- **Tests:** `MutedRaceTest.unmutingAFormThatHasNotJoinedTheMutedGroupFailsIt` and `unmutingASecondRaceKeepsTheMutingOfTheFirst`.
- **Cost:** Unmuting one form of a race also unmutes the form that covers it.
