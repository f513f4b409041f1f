# `clock` corrupted PostgreSQL's heap

- **Found by:** An independent model tester of the connectors and fault injection.
- **Symptom:** Crashes in `malloc` when its timer signal was frequent.
- **Cause:** libfaketime opened the offset file with `fopen` at each reading of the time, also in a signal handler.
- **Fix:** On PostgreSQL, MySQL and MariaDB the library follows a file's modification time, which needs only `stat`. Cost: their steps are whole
  seconds, and each start has a small constant error. Other targets start with the offset file, and start again in this mode if a ready server or its child
  handles any signal that a running server gets. A cluster's nodes then start at whole seconds, so that their errors agree. A handler that is installed later, or one of
  `SIGHUP`, `SIGINT` or `SIGTERM`, is not detected.
- **Test:** `SqlKillIT.clockStepsOfPostgresqlAreSafeInItsSignalHandler`, `FaultReplayTest.serverWithASignalHandlerGetsTheSignalSafeClock`, and two tests in `WallClockTest`.
- **Open:** `FaultReplayTest.serverWithALateSignalHandlerGetsTheSignalSafeClock` is expected to fail. The library fixes its mode at the start.
  Whole seconds for every target would remove all smaller steps. To discard a crash after a late handler would discard the real crashes
  of every server whose handler does not read the time.
