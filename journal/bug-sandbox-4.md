# sandbox-4: an error after a long sleep failed a race run

- **Found by:** An independent model tester.
- **Symptom:** A store that refuses transactions older than 30 s got a witnessed case with a needless preemption.
- **Cause:** A run with preemptions did not record its sleeps.
- **Fix:** It records them. Race runs sleep for 1.1 s very often, so an error in a transaction that also overlapped a suspension gets [controls](excused-failures.md#errors-in-a-race-run).
- **Test:** `PreemptionReplayTest.errorAfterALongSleepIsFailureOnlyIfItNeedsASuspension`
- **Cost:** Up to 35 replays for a sampled error of a target that has such timeouts.
