# known-5: Bugs that need faults got no case before the drain ended

- **Found by** campaigns on the `replicated` stand-in.
- **Symptom.** Repeated with one minute of fuzzing, the default drain and four slots on an overloaded machine. `isolated-leader-reads` had its first case
  after 3 minutes, and finished after 17 with a case in each of its three groups. `retry-applied-twice` had no case when it was stopped after 25 minutes.
- **Cause.** Its first reduction took 11 minutes on one slot, while the other three were reserved for it and two findings waited. The publication then
  missed the reduced schedule in its first few fresh replays, and reduced the history again on fresh clusters.
- **Fix.** Partial. In a drain, a reduction keeps its reservation for only a minute. A reduced schedule with faults gets 14 further fresh replays before
  the history is reduced again. `isofarm shrink` then made a flaky case of that finding in 8 minutes; the campaign was not repeated.
  The first reduction of a schedule with faults saves a checkpoint whenever its steps have halved, so a timeout or a preemption keeps its work.
- **Test.** `FirstCaseTest.slowFirstReductionDoesNotKeepTheOtherSlotsIdle`; `FaultShrinkTest`: `fewFreshMissesDoNotRepeatAReductionWithFaults`,
  `firstReductionWithFaultsSavesACheckpoint`, `firstReductionSavesNoCheckpointThatFailsOnlyOnAReusedCluster`.
- **Cost.** Those replays, for a schedule that fails only on a reused cluster. One to three starts for each checkpoint.
- **Open.** An intermittent case with faults takes hundreds of replays of seconds each, which can exceed a drain on a few slots.
  Galera and H2 were not run again.
