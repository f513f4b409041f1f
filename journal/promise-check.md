# The last check of all promises

A model that wrote none of the code sorted the promises of the brief and the manual by their evidence. The ids are those of the project's list of promises at 4024f1f8: P and B are the brief,
C the core, G the gate, K the checker, S the sandbox, T the targets, O the operator's tools, and D the [dropped promises](dropped-promises.md).
The runs used a build of 1e95cfb6, on 4 cores of a loaded machine. **No run found a violation.**

A second model then ran the whole record harness on 7bf40a38, and all six of its checks passed without a timeout. One product change followed, which [undid a fix](bug-begin-refusal-within-declared-limit.md) of the set-up check.
The known issues have since gained raced-power-loss-is-called-fixed (G11), retargeted-bundle-link (G13), jvm-endless-loop and unstartable-build-holds-campaign (G17).

## Method

- **The record.** A cluster with two workers ran nights under faults, and a separate checker read the workers' requests, the clients' reads and the exit codes.
  Two records hold 32 nights, 241 acknowledged findings and 22 faults, and each began with an upgrade from 4024f1f8. The first reached its timeout of 12 minutes after its last night,
  so it lacks the comparison of the replicas and the restore. The second was shorter, and is complete.
- **Scenarios.** Scripts ran the unchanged programs as separate processes. Most scenarios ran once, and cover only a part of their promise.
- **Tests.** The model matched test classes to promises by their names, their methods' names and a text search. It did not run them, and a class may cover only a part of its promise.

A promise with a known issue is listed under that issue, and also under a run that checked it. N1 to N10 and X1 to X11 compare texts, and were not checked again.

## Checked on the real programs

| Run | Promises |
| --- | --- |
| The record | P1, P3 to P5, C1 to C3, C7, C9, C11 to C13, C18, G1, O2, O4 to O6, O9, O12, O13, O16, D2, D3, D10, D22 |
| Changes of members, with kills and partitions of the leader | O5, C1, C3, D13 |
| Access, secrets, backups and a slow restore | O2, O3, O10, O12, O17, O20, D1 to D6, D8 to D10, D12 |
| Random edits of groups during campaigns, and a comparison of the reports after a restart and a restore. A first, longer run timed out under load. | C2, C7, O3, O4 |
| Disks below the reserve gave 507. With no free byte and a killed worker the spool stayed, and was delivered without a restart of any replica. | C5, D11 |
| A finding with an unlisted setting gave 400, and one with a listed setting 200. | D7 |
| Directories and backups of formats 1 to 5 kept all 322 histories, their cases and their group ids. The directories also did after SIGKILL. | O4 |
| Workers with TLS shared a build of 48 MiB, also beside a paused peer and a corrupt one. An insertion cost 0.2 and 2 MB. `--peer-port` and `--no-peers` held. | C25 |
| An added bug beside a muted one, a returned bug in a night of 4 operations, and five times the rate of an accepted bug each gave 1. | G6 to G8, D14 to D16 |
| A silent exit in a campaign with pauses gave 1. With starts of 6 s, a campaign of 2 s was extended to 5,432 statements. | D17, D18 |
| The absence of a case with 3 hits in 10 took 71 runs. | G22, D20 |
| An unknown transaction closed no cycle. One G1c was found among 2,999 write skews, twice with equal output. | K3, D19, D21 |
| A `.tgz` bundle, `retest --junit`, `--help`, the names `PL-2`, `PL-SI` and `PL-3`, `:truncate`, and `check --limit` | C24, G23, G25, K7, K20, K22 |

Workers share builds only in a cluster with TLS. Without it, every replica is on loopback, and they download from the replicas.

## Checked only by a test of the repository

| Area | Promises and their tests |
| --- | --- |
| Brief | P2, B5: `EngineOracleTest`, `ProofMutationTest`. B2: `ScaleTest`. B6: `ShrinkerTest`. B7: `ClaimsTest`. B9: `BugProofTest`. |
| Core | C4: `RecoveryTest`. C6: `RepeatedRequestTest`. C8: `CoordinatorApiTest`. C10: `LeaseRulesTest`. C14, C19: `PublicationProgressTest`, `ReplayIT`. C15: `ClusterFaultIT`. C21: `SchedulingTest`. C22: `FairSharesTest`. C26: `CampaignRulesTest`, `BundleCacheTest`. |
| Gate | G4, G9, G11: `NightlyIT`. G10: `WaiverEditTest`. G12: `GroupStatusTest`. G15, G16: `WorkPolicyTest`. G17: `CampaignRulesTest`. G18 to G20: `ReportVerdictTest`. G21: `DeliveredVerdictTest`, `InterruptedRunIT`. G24: `BisectIT`. |
| Checker | K1, K16: `OracleTest`, `EngineOracleTest`. K2: `CheckIT`. K4 to K6: `ModelVerdictTest`. K8: `NarrowedRuleTest`. K9, K10, K15: `ExampleTest`. K11, K12: `BugProofTest`, `OperationEffectsTest`. K14: `RecoveryOracleTest`. K18: `StoredFormatTest`. K19, K21: `JepsenReaderTest`. |
| Sandbox | S2, S3: `AutomaticExecutionIT`. S4: `IsolationTest`. S5: `SandboxTimerIT`. S9: `PreemptionReplayTest`. S10: `SeededRetestTest`. S11, S14: `FaultReplayTest`. S12: `FaultTest`, `DiskFaultTest`. S13: `FaultSourceTest`. S17, S18: `PowerLossTest`, `RandomDiskTest`. S21: `CoreFileIT`. |
| Targets | T1: `ReplayIT`. T2: `FuzzIT`. T3, T10: `ExecutorTest`, `BatchRulesTest`. T4, T6, T8: `ErrorClassificationTest`, `UnknownOutcomeIT`. T9: `PrimaryOnlyIT`. T11: `TargetLaunchTest`. T12: `AlternativeSettingsIT`. T13: `DoctorTest`. T14: `ShimLibraryIT`, `ShimsIT`. |
| SQL and exports | T15: `SqlAdapterIT`. T16: `SqlSettingsIT`, `PostgresqlStandbyIT`. T17: `SqlKillIT`. T18: `JdbcTargetIT`. T19, T20: `ReplayIT`. T21, T22: `PythonScriptTest`, `JavaExportIT`, `SqlCommandsIT`. T23: `ProxyIT`. T24: `BugProofTest`, `NoiseProcessTest`. T25: `FaultSimulationTest`. |
| Operator | O1: `GuidesIT`, `InstallationIT`. O7: `RetentionPolicyTest`. O8: `ArchiveApiTest`. O14, O15: `CoordinatorApiTest`. O18, O19: `ReportWriterTest`. |

## Broken by a known issue

All 62 tests that the [known issues](../docs/known-issues.md) named at a871f737 exist and have `@ExpectedToFail`, and no other test has it. The 13 limits have no test.

| Promises | Issues |
| --- | --- |
| P1, C1 | known-19, record-14 |
| P3, P5, C16, C17 | known-18, race-label-under-load, sandbox-single-seed |
| B3 | native-race-beyond-slice, known-5, known-25 |
| B4 | known-22 |
| B8, C13 | core-27, dead-worker-sighting |
| C20 | known-3, known-7, known-17, late-groups, race-has-two-sides, adjacent-bugs-match, limits-4, imprecise-titles |
| C23 | token-rotation-ends-waiting-client |
| G2 | stronger-model-drops-evidence, upgrade-changes-build-id |
| G3, G5 to G7, D15 | An added bug passes: unexamined-regression, added-kill-bug-passes-as-moved, rare-error-in-a-flood, named-baseline-hides-rare-race, new-scan-bug-passes-as-old-bug, adjacent-bugs-match, upgrade-gives-accepted-build-new-value. An old one fails: waivers-6, stall-count-is-not-varied, muted-race-unreduced, muted-bug-has-second-cause, waived-bug-below-floor |
| G13, G14, S1 | released-jvm-finding-diverges, unrecorded-input, stored-build-lacks-late-file, unknown-key-option-is-secret |
| K13 | known-12, replica-audit |
| S6 | snapshot-reply-in-checkpoint |
| S7 | sandbox-controls |
| S8 | java-module-hides-races, embedded-jvm-hides-races, one-go-processor-hides-races |
| S15, D17 | race-long-delay, sandbox-sleep-errors |
| S16, S20 | sandbox-outside-stores, sandbox-cluster-boot-time, known-24 |
| S19 | probe-hides-step |
| T5 | targets-2, redirected-reports, crash-in-setup-check-is-dropped |
| T7 | begin-refusal-within-declared-limit, core2-7 |
| O11 | submit-reads-worker-token |
| O13, D5, D6, D8 | known-21, data-key-passphrase-is-stored, pinned-secret-hash |

D14 and D16 remain weaker than they were, as [the gate's page](../docs/gate.md#what-the-gate-can-miss) says.

## Not checked

- B1, C27 and K17 are figures. Their only evidence is the earlier [measurements](../docs/performance.md).
- B10, that the system is written in Java, has no test.
- For these parts, neither a run nor a search of the tests gave evidence: `--spool-limit`, `--cache-limit` and `--max-slots` on the command line (C26), and lldb and Delve (S21).
- No run had a wrong clock (D22, `WrongClockTest`), a full disk on a worker, or more than one machine.
