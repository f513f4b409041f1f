# known-5: Bugs that need faults got no case before the drain ended

- **Found by** campaigns on the `replicated` stand-in.
- **Symptom.** With one minute of fuzzing, the default drain and four slots on an overloaded machine, `retry-applied-twice` had no case after 25 minutes.
  A log of every replay showed the causes.

| cause | fix | test in `FaultShrinkTest` |
| --- | --- | --- |
| Three slots stayed reserved for a first reduction of 11 minutes | In a drain, it keeps them for only a minute | `FirstCaseTest.slowFirstReductionDoesNotKeepTheOtherSlotsIdle` |
| A first reduction saved no checkpoint, and started again after each preemption | It saves one whenever its steps have halved | `firstReductionWithFaultsSavesACheckpoint` |
| After three fresh misses, a publication reduced the history again | 14 further replays precede that | `fewFreshMissesDoNotRepeatAReductionWithFaults` |
| After each failing removal, a publication repeated its simplifications and all rejected removals: 16 steps took 4 minutes | Rejected removals go last, and simplification waits while over four units are untested. A simulated unit takes under 4 replays instead of 26 | `eachNeedlessUnitCostsAPublicationOnlyAFewReplays` |
| A removal that had failed once in 25 replays got a check of 100 replays, and then no hit in its series | If it misses its first replays, its series comes first. Since [known-16](bug-known-16.md), the check still follows | `removalThatFailedOnlyOnceIsTheCaseAfterItsSeries` |
| The next attempt repeated 10 minutes of work, since a schedule with hits only in its series was no checkpoint | It is one | `removalThatFailsAgainInItsLabelSeriesIsACheckpoint` |

- **Result.** Three such campaigns on four shared cores finished after 8, 11 and 16 minutes, with a case in each group, and the first within about 3.
  The first of them had only the first three fixes.
- **Cost.** Up to three starts for each checkpoint of a reduction. A case with many needed units can miss its last simplification.
- **Left.** The claim for an intermittent case takes 25 fresh clusters for each removal, so many such causes can still fill a drain on a few slots.
  Galera and H2 were not run again.
