# sandbox-3: a hang after a long sleep passed

- **Found by:** An independent model tester.
- **Symptom:** 219 commits of one campaign never got a reply, and it exited 0.
- **Cause:** A sleep marked the sessions as overlapping a fault, whose missing replies are no failure.
- **Fix:** Each session counts its sleeps separately. Over a second of them excuses errors and closed connections, and changes no wait.
- **Test:** `PreemptionReplayTest.longSleepExcusesAnErrorButNoHang`
- **Cost:** None.
