# Promises that the manual had dropped or contradicted

A model's comparison of 45ee47d3 with 4024f1f8 listed 22 promises that the manual had dropped or weakened, and 11 contradictions. "Run" means that a script checked it once on the unchanged programs: three replicas
with a worker, `run`, `fuzz` and `check`. **No run found a violation.** Two checks failed at first through the script's own errors: it took an indented Markdown block for text, and looked for PostgreSQL in the wrong directory.

## Dropped

| Id | Promise | Evidence | Outcome |
| --- | --- | --- | --- |
| D1 | Mutual TLS 1.3 between replicas | Run: TLS 1.2, and 1.3 without a certificate, are refused on loopback. `PeerTransportTest`, `BundleTransferTest.peerNeedsItsAccessKeyAndItsCertificate` | Restored, with the workers' port |
| D2 | No token or webhook in a log, report or definition | Run, with a receiver that refused 12 calls | Restored |
| D3 | Pages are escaped, and load nothing | Run, with markup in the build's name, its log and a note. `ReportWriterTest` | Restored |
| D4 | The end of a login | Run: the expiry in the cookie, a logout on three replicas, a restore. `DashboardBrowserTest` | Restored |
| D5 | The private state of `run` | Run: mode 700, no webhook or secret in any file, and 9 keys removed after SIGKILL | Restored |
| D6 | What a bundle omits | `UntrustedInputIT.bundleOmitsTheCampaignFileAndTheSecretsOfAClusterDirectory`, `RunIT.shipsBundleWithoutOutputDirectories` | Restored for `bundle`; without it, see known-21 |
| D7 | An unlisted setting is refused | `UploadLimitsTest.settingThatNoCampaignListsIsRefused`, over HTTP but in one process | Restored |
| D8 | Encodings, and command lines | Run: five forms in reports, logs and replicas' files, and the arguments of every child of `fuzz`. `JdbcTargetIT.commandLineHasNeitherUrlNorPassword` | Restored |
| D9 | Foreign listeners, SQL servers, the watchdog | Run: SIGKILL, and PostgreSQL's address and authentication. `TargetLaunchTest.foreignListenerGetsNoRequestAndTheStartMovesToAnotherPort` | Restored |
| D10 | Blobs are verified and repaired | Run: a read of the leader's damaged history. `BlobStoreTest.corruptCopyIsReplacedOnReadAndByTheScrubber`, `ProcessFaultIT` | Restored |
| D11 | The spool, and the first finding of a key | `RunFaultIT`, `OutboxTest`, `AdmissionTest.floodOfKeysStoresOneUnexaminedFindingOfEach` | Restored as: it is saved, or the campaign cannot pass |
| D12 | A verified backup, and forced starts | `AdministrationIT`, `RecoveryGateTest.forcedColdStartSkipsAMemberThatHasRepliedOnlyIfForcedAgain` | Restored |
| D13 | A leader after a change of members | `OutgoingMemberTest` | [Fixed](bug-outgoing-member.md) |
| D14 | Every variant is retested | `NightOracle` counts `LIMIT_RETURN_OUTSIDE_SAMPLE` | **Still weaker**; the gate's page lists it |
| D15 | A muting hides no added bug | [muted-race-covers-others](bug-muted-race-covers-others.md), [coverage-by-replay](coverage-by-replay.md) | Fixed, except adjacent-bugs-match and converted races |
| D16 | A far rarer failure on the baseline | The factor is still ten for races, timers and faults | **Still weaker**; the gate's page lists it |
| D17 | A node's exit is a crash | [silent-exit-after-pause](bug-silent-exit-after-pause.md) | Fixed after a pause; race-long-delay and sandbox-sleep-errors remain |
| D18 | 2,500 operations | [evidence-floor](evidence-floor.md) | Fixed |
| D19 | Unknown transactions in proofs; the signature of a label | [checker-unknown-outcomes](checker-unknown-outcomes.md) | Campaigns keep them out of cycles, as the manual says. `LabelSeries` counts only the signature, which P3 says again |
| D20 | The numbers of an absence | `AbsenceTest.runCountFollowsFromTheHitRate`, `AlternativeSettingsIT` | The count for 2 hits in 20, and the attached server, are restored. Each case stores its own floor of minimality |
| D21 | The checker, the set-up check, a suspended isofarm | Run: one G1c among 2,999 write skews, twice with equal output; shared data gives exit code 2; ten SIGSTOPs of 2.5 s with a timeout of 1 s give no hang. `PreflightTest` | All hold; the checker's two are restored |
| D22 | Wrong clocks, and incomplete reports | `WrongClockTest`, `SubmitIT.reportIsIncompleteIfARestoreRetractsItsFailure` | Restored earlier |

## Contradictions

| Id | Subject | Outcome |
| --- | --- | --- |
| X1 | No false alarms | Those of the checker are fixed. A crash needs no proof, and targets-2 remains. |
| X2 | Missing evidence is never a pass | Slow starts and incomparable failures are fixed. **[unexamined-regression](bug-unexamined-regression.md) still contradicts it.** |
| X3 | A retry of a rejected build | It holds for `any` and `introduced`, which the rule now says. `new` is for notifications. |
| X4 | The sandbox is never blamed on the database | It holds for the sandbox's errors. **For a feature that it refuses, sandbox-controls remains.** |
| X5 | The submit token | [The stronger claim was withdrawn](bug-submit-reads-worker-token.md). |
| X6 | The reserve before a deadline | The manual agrees with `PhasePolicy.computeReserveMillis`. "Two minutes" is only its lower bound. |
| X7 | A campaign without workers | It waits until its `deadline`, and only without one for a minute. The manual now says so. |
| X8 | Exports without isofarm | The guide now has the reference's conditions. |
| X9 | Partitions through proxies | Both placeholders work, which the upgrade page now says. |
| X10 | 1-minimality | The guide now has the stronger statement of P5. |
| X11 | A test for each open bug | One of the three is fixed, and two have a test. The open bug unrecorded-input and most limits have none. |
