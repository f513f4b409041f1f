# `clock` corrupted PostgreSQL's heap

- **Found by:** An independent model tester of the connectors and fault injection.
- **Symptom:** Crashes in `malloc` when its timer signal was frequent.
- **Cause:** libfaketime opened the offset file with `fopen` at each reading of the time, also in a signal handler.
- **Fix:** On PostgreSQL, MySQL and MariaDB the library follows a file's modification time, which needs only `stat`. Cost: their steps are whole
  seconds, and each start has a small constant error. That error would be a permanent skew in a cluster, so other targets keep the offset file, and
  are refused if a server handles a timer signal. A handler of another signal that reads the time is not detected.
- **Test:** `SqlKillIT.clockStepsOfPostgresqlAreSafeInItsSignalHandler`, and two tests in `WallClockTest`.
