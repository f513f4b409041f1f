# Idle slots stalled the leader

- **Found by** the third night on 400 cores, after jobs had begun to queue thousands of replays at once. Grants took 3 to 11 s in some periods, 27% of the cores were idle while
  fuzzing instead of 13%, and the end of fuzzing was decided 10 s late.
- **Wrong guess.** The new merge policy compares all pairs of causes, and looked like the culprit. It had 2% of the scheduler's samples in a profile on 240 cores.
- **Cause.** The scheduler thread held the state's lock for half of the time. For an idle slot whose worker had no free core, it examined every waiting replay, and built the worker's
  list of leases for each. It did that for every such slot, at every batch of replays. That was 32% of its samples, and came in bursts.
- **Fix.** The constraints that are equal for all jobs of a campaign are checked once for a slot, and a worker's leases are listed once for a batch of decisions.
- **Left.** Each finding, case, label and experiment causes an evaluation of the gate, whose cost grows with the number of findings. That was 21% of the samples, with about 400 findings.
- **Test.** `JobQueueTest.slotThatCannotRunACampaignExaminesNoneOfItsJobs`. The gain is in [the time account](time-account.md).
