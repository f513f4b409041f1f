# A title named a race that the case did not need

- **Found by** a model tester, on a `COMMIT` that blocks in a partition and then gets `-ABORTED` although it commits.
- **Showed as** a further group, with "and a race of overlapping steps" in its title. Its case failed with the same replies when no step raced.
- **Cause.** The removal of a race also removed the step's delay, so the replay awaited the reply before it ended the fault.
- **Fix.** An unraced step keeps its delay if a fault starts or ends before its reply.
- **Test.** `EditTest.unracedStatementStaysBlockedOnlyAcrossAFaultStep`.
- **Cost.** None. The number of replays is unchanged.
