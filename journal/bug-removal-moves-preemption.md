# removal-moves-preemption: the check of 1-minimality reached another bug

- **Found by:** an independent model tester, on an engine of its own.
- **Showed as:** a race of a background thread had only a masked case, which claimed that a further removal shows another group's bug. Its published case had the suspension in a commit.
- **Cause:** every second repetition of a sandboxed schedule lets a preemption that is not reached move to the most similar location, for the sake of other builds. Without its sleep, the
  preemption followed a commit, moved into that statement, and hit the window of a second bug.
- **Fix:** the replays of a publication keep their locations. The finding's case now has the background thread.
- **Test:** `NeededConditionTest.removalOfTheStepOfAPreemptionDoesNotMoveItToAnotherBug`.
- **Cost:** None. The number of replays is unchanged.
