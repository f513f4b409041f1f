# misses-after-errors: a shrink with errors and then misses held the drain

- **Found by:** an independent model tester of the fixes, from reading.
- **Symptom:** In the state machine, a publication with five errors that then did not reproduce got more than six attempts in a drain. A
  script on the real system did not show it.
- **Cause:** `Backlog.createRetryJob` ignored the number of misses.
- **Fix:** Such a job is optional after the usual number of misses. Its finding was also reported as `failed` for good. It now has the state that
  its last attempt measured.
- **Test:** `FirstCaseTest.missesAfterErrorsEndTheDrain`, `errorsAfterAMissAreReportedAsFailed`.
