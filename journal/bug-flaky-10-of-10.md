# flaky-10-of-10: The record checker rejected a correct label

- **Found by** two drills, each time in one case that was labeled `flaky` with 10 hits in 10 replays.
- **Cause.** From 140 steps on, the replayer retries an aborted blind write, and a hit with a retry earns no label. The checker knew that rule, but estimated the steps from a report's counts. The second case had exactly 140,
  and the estimate of 137 lacked its `YIELDS` and two `RESUME` steps. So the label was right, and the checker was wrong.
- **Fix.** The checker counts the steps of the saved case file, and exempts no case without one.
- **Review.** An independent review found the first version looser for race blocks, whose files list all repetitions. It now counts one repetition.
- **Test.** `RecordCheckerTest.passedSeriesIsFlakyOnlyIfOneRepetitionCanBeRetried`.
- **Cost.** The record checker reads each case file. The product is unchanged.
