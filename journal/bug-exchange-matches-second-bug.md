# The same-bug experiment took a second bug for the first

- **Found by** reading the experiment, and then shown on the native engine with three further planted bugs. The cases were stored ones with an edited fault, and replays with one bug on labelled them.
- **Showed as** `SAME_BUG` for each pair below. That merges their groups, and a muting of a race then covers the other bug.

| first bug | second bug | why they matched |
| --- | --- | --- |
| `disk-5`: a kill after the flush deletes the log | the flush syncs its table after the manifest, and a power loss drops the table | The power loss was replaced by a kill after each deletion, which fails by `disk-5`. |
| `disk-5` | a kill between two later renamings of the manifest | Both schedules fail at both calls, so both had "deletion 1 or rename 2". |
| `race-8`: intents are released before the insertion | they are also released during the write of the log, which a held sync shows | Both schedules fail in both windows, so both had their union as the window. |

- **Cause.** The normal form of a case was every position at which its schedule fails. Nothing tied it to the position at which the case itself had failed, and two bugs that need the same statements fail under each other's schedules.
- **Fix.** A window is split where more than four points in a row pass, and a case keeps the range of its own suspension or held call. A kill keeps the calls of its own kind. A power loss gets the calls of a kill only if a kill
  at its position fails too, or if it has dropped nothing but its own call. Without a crash, all kinds of damage are then compared, because the first alone matched the first pair again.
- **Rejected.** Requiring a kill at the same position to fail would separate 12 of the 18 stored cases of `disk-5`, which lose the renaming at which they fall. Requiring each case to fail at the other's own point does not help, since it does.
- **Cost.** The three pairs now differ. On 51 model-labelled cases of a night with 10 bugs, 185 of 248 true pairs match, as before, in the same 16 groups. On a build with two kill bugs in one flush, the power loss of `disk-5` has a group of its own.
- **Left** (`adjacent-bugs-match`). Two windows that touch are one range. A raced case has no point, and a kill at a write has no deletion or renaming, so those got every position at which their schedule fails, until [a later fix](bug-adjacent-bugs-match.md).
- **Tests.** `CaseExchangeTest.distantWindowsThatNeedTheSameStepsAreTwoBugs`, `killsAfterDifferentCallsOfOneFlushAreTwoBugs` and `powerLossWithinAFlushEqualsAKillOnlyIfItDropsItsOwnCall`.
