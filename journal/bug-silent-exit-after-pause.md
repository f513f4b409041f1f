# silent-exit-after-pause: an exit after a pause passed

- **Found by:** An independent model tester, and a model reviewer.
- **Symptom:** A silent exit, or an assertion that named a timeout or a lease, ended the run without a failure or a trace in the report.
- **Cause:** Five regular expressions guessed whether the exit was a watchdog's.
- **Fix:** It is a crash [of its own kind](excused-failures.md#an-exit-after-a-pause), which a user mutes once. The writes before it are audited on another instance.
- **Test:** `DelayedFaultEffectTest.exitAfterAPauseIsCrashOfItsOwnKind`, `ExcuseIT.watchdogIsMutedOnceAndCoversNoOtherExit` and `writesBeforeAWatchdogExitAreAudited`.
  The first replaces `deliberateExitAfterAPauseOnlyEndsTheRun`, which asserted the bug, and `defectAfterAPauseIsCrash`; every input of both is kept.
  `FaultReplayTest.exitAtTheLastStatementIsCrash` accepts either cause after its native pause, which lasted over 100 ms on a busy machine. The old rule would have dropped that crash.
- **Cost:** A target with a real watchdog fails once, until it is muted.
