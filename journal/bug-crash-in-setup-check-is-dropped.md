# A segmentation fault during the set-up check passed

- **Found by** an independent model tester.
- **Showed as:** a build crashed at its 257th open transaction. The set-up check opens 340, so it crashed on each worker, and a campaign of 10 s exited with 0 and counted nothing.
- **Cause:** `Preflight` left every failure "to the campaign", whose runs seldom open that many.
- **Fix:** `ScriptClient` records the check's statements. A fault, an abort or a crash report makes them a sighting of the seed that started the check, with a history of its own.
  The tester's build exited with 1 in 3 of 3 campaigns, and one of them had published its case within a drain of 5 s.

| option | why not |
| --- | --- |
| Report it like a crash during a start | The finding would have no steps, so it would get no case, and no retest could show its fix. |
| Let the next run begin with that many transactions | It serves only this probe, and changes what a seed executes. |
| Exit code 3 | No case and no muting. |

- **Left:** `fuzz` and `doctor` only log such a crash, since they store no finding of the check. A plain exit or a hang in the check is still left to the runs, because a limit on connections looks the same.
  So is a crash in a probe of the sandbox, whose requests the runs send too.
- **The same kind:** with `race_share: 0`, a build that crashed at each `RESET` passed after 654 segmentation faults, because only replays sent it. The check now starts with a commit and a `RESET`,
  and the report counts each instance that fails between two replays. That is no finding, since it can be the late effect of the replayed bug. A crash that needs more than the check's data therefore still passes without race runs.
- **Four regressions of the first version:** it sent `RESET` after closing 340 connections with open transactions, which a correct server may still be rolling back. It skipped the controls of a sandboxed
  crash, and so accused a server that needs `io_setup`. It stored returned values without masking secrets. A second model tester found these. It also counted one seed twice if its run had the same crash, which `TargetFailureIT` caught.
- **Open:** a sandboxed crash of the check that the controls cannot attribute is only logged, as a third tester showed. Failing the check instead would fail every seed, so that nothing is fuzzed. That was not tried.
- **Test:** `SetupCrashIT`.
- **Cost:** one commit, one `RESET` and one health check for each worker and build.
