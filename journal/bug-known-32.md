# known-32: loosened limits and deleted tests (partly open)

**Found by.** A model that read the commit history.

**Cause.** Limits were changed together with the behavior that exceeded them.

| test | result |
| --- | --- |
| `QueueSimulationTest` | Not restored. The original shares and time limit now apply to a lighter workload, with one variant of each bug. The original workload of 50 variants keeps the looser ones, because the manual promises further cases and a longer drain |
| `FaultCaseIT` | Runs have 2,000 operations again. Timing decides their faults, so 4 of 10 must have a sighting; 8,000 operations amounted to 1 of 4 |
| `ShrinkerTest` | Open. The reduction takes 120 statements and its classification 1,365, against a former total under 500. Fewer experiments would change the groups, and were not tried. The total is bounded at 1,600, and `firstReductionAndItsClassificationTakeUnder500Statements` is expected to fail |
| `RaceCauseTest` | `CauseClassifierTest.raceHasOneKeyWhicheverStatementWasSuspended` checks the title and the same three keys |
| `ReductionCacheTest` | Its class is gone. `findingWithOtherNamesReusesTheCachedExperiments` checks the sharing, and `ScheduleHashTest` the separation |
| four examples of `RecoveryOracleTest` | Their rule was replaced. `lost-writes.txt` has the lagging shard, the append, the two deletes and the rejected proofs, and `LostWriteTest` the blind delete |

The older changes to `RaceIT`, `RunIT` and the SQL tests were not examined.
