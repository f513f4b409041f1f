# A merge revived an ended muting

**Found by** an independent model tester.

**Symptom.** An introduced group became muted when it was merged into a group that had been muted and then fixed.

**Cause.** The destination's muting was read from its last failing campaign, which precedes the fix.

**Fix.** The latest campaign that shows the destination must not have ended the muting. The same edit had a second hole: a muting that listed a deleted finding of the source survived a merge into an unmuted group. It is now withdrawn.

**Test.** `WaiverEditTest.mergeMutesOnlyWhileTheMutingOfTheDestinationLasts` and `mergeIntoAnUnmutedGroupWithdrawsTheMutingOfADeletedCase`, `GroupEditSimulationTest`.

**Cost.** A group that is merged into a fixed one needs its own muting.
