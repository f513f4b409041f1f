# known-32: loosened limits and deleted tests

**Found by.** A model that read the commit history.

**Cause.** Limits were changed together with the behavior that exceeded them.

| test | result |
| --- | --- |
| `QueueSimulationTest` | The original shares and time limit hold with one variant of each bug, and with 50 apart from the time of further variants, which the manual promises. The looser limits bound that time. Two workers get 13 s for the first case instead of 10, since it takes 12 s of one core |
| `FaultCaseIT` | Runs have 2,000 operations again. Timing decides their faults, so 4 of 10 must have a sighting; 8,000 operations amounted to 1 of 4 |
| `ShrinkerTest` | Never loosened: before 61061dbf, `Shrinker.getCost` excluded the classifier's replays, so the limit of 500 covered the reduction alone, as it does now. The total with the classification is bounded at 1,600 |
| `RaceCauseTest` | `CauseClassifierTest.raceHasOneKeyWhicheverStatementWasSuspended` checks the title and the same three keys |
| `ReductionCacheTest` | Its class is gone. `findingWithOtherNamesReusesTheCachedExperiments` checks the sharing, and `ScheduleHashTest` the separation |
| four examples of `RecoveryOracleTest` | Their rule was replaced. `lost-writes.txt` has the lagging shard, the append, the two deletes and the rejected proofs, and `LostWriteTest` the blind delete |
| `RunIT` | It checks a group's title, since timing decides a campaign's cases. `FuzzIT.findingShrinksToAShortCaseWithTheAnomalyOfItsBug` checks the case's exact anomaly for a fixed seed |
| `NightOracle` | Fuzzing decides whether a changed build has a new variant, which ends a muting. `NightlyIT.mutingCoversAChangedBuildWithTheSameVariantUntilTheBugReturns` has the exact expectations without fuzzing |
| `NightEventSimulationTest` | A night whose groups are all muted must be the next baseline |
| `WriteAuditTest` | A single lost blind overwrite is tested again. Its history equals that of a correct store at read committed, so only a model with real-time order can reject it |

Three older expectations were wrong, because they depended on chance:

| test | why it is not restored |
| --- | --- |
| `RaceIT` | Shrinking and exporting a race without a sleep depend on the load. `raceIsFoundAlthoughItsWindowHasNoSleep` restores the original window for the search, with 34 to 37 sightings in each of 9 runs |
| `RunIT` | A timed run decides whether the case of `read-skew` reads by a scan, which is named a phantom. `ClaimsTest` checks the name on a fixed schedule |
| `RealAnomaliesIT` | On InnoDB, removals from a read skew gave a lost update and a phantom, which 1-minimality must follow. `SqlCases` lists the allowed names |
