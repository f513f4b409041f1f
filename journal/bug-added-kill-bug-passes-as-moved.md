# An added kill bug passed as an old one at another call

- **Found by:** an independent model tester.
- **Symptom:** The accepted build lost commits at a kill late in its flush. The new build added a second such window at the start of the flush. Its cases were not `introduced`, and `--fail-on introduced` exited with 0.
- **Cause:** The accepted build passes the case, so `FaultRelocation` tries its kill at every other call. It ignored a count at which the tested build fails too. But the added calls had shifted the old window,
  so the tested build passed at the old count, and the old bug looked like the added one at another call.
- **Fix:** The failure counts as moved only if the tested build fails in no more separate ranges of calls than the waived one. This holds for kills, power losses and disk errors.

| option | why not |
| --- | --- |
| Compare the number of failing calls. | A window grows with each harmless write in it. |
| Compare the call that precedes the kill. | A case records only its count, and a shifted window can be at other calls. |
| Answer "undecided". | It gives exit code 3 although the tested build fails in a range that the waived one lacks. |
| Count the ranges of stalls too. | Heartbeats shift the messages, and the sweep ends after 32. Not measured. |

- **Result:** The build with the added window exits with 1 instead of 0. A build that only moves the old window by 38 calls still exits with 0. Each is one run, on one C++ store.
- **Cost:** A comparison that finds a moved failure replays the case at every call of the tested build. If that fails in several ranges, it does so on the waived build too.
  A case of the old bug can count as `introduced` beside the added one, since nothing says which range is new. So can an old bug whose one range a change has split.
- **Left:** An added range passes if the same build has removed another, or if it touches the old one. Stalls and held disk calls are compared as before.
- **Tests:** `SeededRetestTest.killOfAnAddedRangeIsNotTheOldBugThatItsCallsHaveShifted`, and `killRangesThatHaveOnlyMovedOrGrownAreOnTheOlderBuild` for the other side.
  `addedRangeIsNotAnOldOneThatTheSameBuildHasRemoved` is expected to fail.
