# known-9: Seeds kept running in a drain

- **Found by** a review of the journal.
- **Symptom.** On 1,000 workers, four seeds still ran 21 s into a drain. Other campaigns reported an unfinished task after a drain that ended early.
- **Cause.** That run was not repeated. This comes from reading the code, and from two tests:
  - A drain ended only the runs that had started before it. If it began early, as it does before a deadline, a run that was granted in its
    first millisecond or just after it kept the rest of the `duration` as its time limit.
  - A seed whose lease reply is lost stays leased for 15 s, and then runs for up to 10 s. That fits 21 s, and a drain of 25 s beside it. It is bounded.
  - A drain does not wait for a straggling reduction of a key that has a cause, but the report counts it as unfinished, which it is.
- **Fix.** A drain also ends each run whose time limit exceeds that of a reassigned seed. The other two are as designed.
- **Test.** `PlacementTest.earlyDrainEndsARunThatWasGrantedInItsFirstMillisecond`, and `drainEndsEveryRunAndBoundsASeedWhoseLeaseReplyWasLost`.
