# A lower `statement_timeout` made the control hang

- **Found by:** an independent model tester.
- **Symptom:** A fixed lost update gave exit code 3, because its commit on the stored build took longer than the new timeout.
- **Cause:** Since [waivers-13](bug-waivers-13.md), a stored build got the tested timeout for every type of failure.
- **Fix:** It gets the longer of both timeouts. Only the retest or comparison of a hang uses the tested one, so a slow statement neither covers an added deadlock nor counts as introduced.
- **On the real programs:** With a commit of 1.5 s and timeouts of 10 s and then 1 s, the fixed build exited with 3 before, and now with 0 and `fixed`.
- **Test:** `BuildsTest.lowerTimeoutAppliesToAStoredBuildOnlyForAHang`.
- **Cost:** A slot opens a stored build a second time for a hang. Triage gives priority to an old hang that only the lower timeout shows, and the comparison then decides it.
