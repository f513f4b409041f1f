# A second review of changed tests

A model that had written none of these changes compared each with the test before it. [An earlier review](tests-of-the-gate-tightened.md) covers five more.

## Changed after 9b318ea1

| Test | Verdict | Now |
| --- | --- | --- |
| `CaseExchangeTest.killAtAWriteHasTheBugOfADeletionOnlyWithinItsWindow` | **Weaker.** The old input was dropped as impossible, since none of its numbered outputs was the deletion. The experiment tries only 32 outputs, so a later deletion looks just like that, and the two bugs still match. | The old input is back, with the deletion as output 40: `killAfterAWriteIsNotTheBugOfAKillAfterALateDeletion`. It is [expected to fail](bug-adjacent-bugs-match.md). |
| `SchedulingTest.drainWaitsForAFurtherSampleThatTakesFarLongerThanTheOthers` | As strict. The old test demanded the early end that [was the bug](bug-drain-leaves-straggler.md). Its other two assertions stay, after ten times the wait. `CampaignRulesTest.resumedCampaignContinuesUnfinishedShrinkFromItsCheckpoint` still ends such a drain at its timeout. | Unchanged |
| `ConvertedFindingTest.convertedFindingCountsAgainstLaterBuildsUntilItLapses`, `frequentNativeFailureLapsesOnTheFirstBuildWithoutIt` | Stricter. The old test's pass on the next build contradicted an expected failure with the same input. Its other assertion stays, and the build that passes is still asserted exactly, for both kinds of waiver. | Unchanged |
| `PartitionCauseTest`, `GateTest.mutingOfFormat5CoversTheKeyThatAPartitionBugGetsNow` | **Narrower.** The old expected failure stood for any second key of a fault bug. Its successors check three forms of a partition, and a tester found [a second key after a kill](bug-muted-kill-bug-gets-second-key.md). | Both also check kills. The gate still covers no second key without evidence, on purpose. |
| `ImplicitBundleTest.storedBuildGetsOnlyTheUnrecordedDataOfItsSubmission` | As strict. The deleted test withheld an old file that the submission lacked. Times no longer count, so `added.tbl` and `swapped/a.tbl` are that input, and the second is older than the submission. | Unchanged |
| `SecretsTest.buildOfFormat5MayInheritALongMode` | The fix that its predecessor asserted was reverted, so it is an expected failure again. A second model found that it had dropped `30000` and the form in `env`. | Both are restored |
| `SearchGuideTest.sandboxedRunsTryEachStartOnce` | Stricter: exactly 33 starts in 100 runs instead of over 8, from the parameters that workers use. | Unchanged |
| `KeyModesTest.modeAfterAnUnknownNameThatEndsInPassMakesNoFileSecret` | As strict. The old input now passes in a plain test with a further assertion. The new one shows that the fix is a list of names, and the known issue keeps its row. | Unchanged |

## Changed after a283c2e9

| Test | Verdict | Now |
| --- | --- | --- |
| `CaseExchangeTest.killsShowOneBugIfTheyFailAfterTheSameCalls` | Weaker. Its second case no longer had a kill at a counted call. The old input expected one bug for a kill at a renaming that only fails at a deletion, which is the bug that ff8df8e3 fixed. | Both outcomes are also asserted for a counted kill, `DIFFERENT` with the old input. |
| `BackgroundConversionTest.sandboxedFindingGetsAWaivedRaceOnlyIfItsOwnScheduleFailsThere` | Weaker. The input had to change, because a finding that replays is no longer converted. But it accepted any reduction. | It asserts the suspension again. |
| `SerialBlockTest` | The new input is stricter, but the assertion had narrowed from any sandboxed sleep to one beside a suspension. | The first assertion is back, and passes. |
| `NightOracle`, `LIMIT_UNSEEN_FINDING` | As strict. Its condition is the negation of one that `mustPass` had, and it excuses only exit code 3. It is now counted and bounded. | Unchanged |
| `NightOracle`, `LIMIT_OTHER_FAILURE` | Stricter. The old condition also excused exit code 1, deleted findings and those of the tested build. | Unchanged |

## Changed before 4024f1f8

| Test | Verdict |
| --- | --- |
| `UnknownOutcomeIT`, `SnapshotIT`, the drill's workload | Restored, with fixes of the product: [waivers-10](bug-waivers-10.md), [snapshot-checkpoint](bug-snapshot-checkpoint.md), [delete-beside-weaker-insert](bug-delete-beside-weaker-insert.md). |
| `LeaseCheck` | As strict for today's P4. Each exemption needs evidence in the record: a heartbeat that names the predecessor, or one that shows the drain. The drain's 10 s are a rule of their own. |
| `LabelCheck`, `ScheduleAudit` | The 10 replays are those of P3. The exemption for long cases now counts real steps, and the audit has since found [cases that were not 1-minimal](bug-deleted-steps-still-fail.md). Sandboxed checkpoints still skip the plain client, which cannot replay them. |
| `PreemptionIT` | Three of eight seeds is **weaker against a fall of the hit rate**: at 40% it passes 68% of the time, and one seed 40%. One fixed seed fails for 15% of harmless changes, so it was not restored. |
| `SimulatedFarm` | As strict. A copy from the spool cannot be the same object, and every field is compared. |
| `ErrorClassificationTest` | The test was wrong: 40 equal runs are no sample of a rate. Whether equal runs inflate the product's counts was not examined. |
| `StateSimulationTest` | It exempts only a surplus job, never a missing one, and has since found [a bug](bug-stale-gate-of-a-drain.md). |
| `ArchiveSimulationTest`, `DeliveredVerdictTest` | The lost assertions described rules that are gone: an equal sample of retests, and a baseline that moves by itself. |
| `RunFaultIT` | The added wait is a further assertion, that an offline result exists. |
| `InstallationIT`, `FaultReplayTest` | The single failures of that time stay undiagnosed. |
| The six deleted tests | Each went with the code that it tested. |
| The independent checks | The [drills and long nights](farm-scale.md) were repeated with `--replay`. |
| Two cores | 19 tests passed once on two shared cores: `InstallationIT`, `RunFaultIT`, `AdministrationIT`, and one each of `UnknownOutcomeIT`, `UntrustedInputIT` and `FaultReplayTest`. **This review did not run the whole suite there.** |