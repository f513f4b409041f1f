# `clock` corrupted PostgreSQL's heap

- **Found by:** An independent model tester of the connectors and fault injection.
- **Symptom:** Crashes in `malloc` when its timer signal was frequent.
- **Cause:** libfaketime opened the offset file with `fopen` at each reading of the time, also in a signal handler.
- **Fix:** On PostgreSQL, MySQL and MariaDB the library follows a file's modification time, which needs only `stat`. Cost: their steps are whole
  seconds, and each start has a small constant error. Other targets start with the offset file, and start again in this mode if a ready server or its child
  handles any signal that a running server gets. A cluster's nodes then start at whole seconds, so that their errors agree.
  A handler of `SIGHUP`, `SIGINT` or `SIGTERM` does not count.
- **Test:** `SqlKillIT.clockStepsOfPostgresqlAreSafeInItsSignalHandler`, `FaultReplayTest.serverWithASignalHandlerGetsTheSignalSafeClock`, and two tests in `WallClockTest`.
- **Second fix:** `ClockMonitor` samples the servers' handlers after readiness too. A new one switches later starts to the safe mode, and a run or replay that
  fails without it is repeated, so a real crash recurs. Test: `ClockSideEffectTest`. The former expected failure asked the running process to change
  its mode, which the library fixes at the start.
  `fuzz` does not repeat a run that has written a finding (`LateHandlerIT`), and `replay --step` repeats none.
- **Cost:** One sample every 50 ms for each target. A rare failure of an instance that was started before the switch is not reported.
- **Open:** A crash before the first sample that shows the handler: `crashImmediatelyAfterALateHandlerMustRecurToo` is expected to fail.
  An exited process shows no handlers, and whole seconds for every target would remove all smaller steps.
