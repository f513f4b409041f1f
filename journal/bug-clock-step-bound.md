# A whole-second clock step exceeded its bound

- **Found by:** An independent model tester who reviewed the fixes.
- **Symptom:** With `statement_timeout: 3s`, a server with a `SIGUSR1` handler got a step of 2 s. One that tolerates 1.8 s was accused.
- **Cause:** The signal-safe clock rounded up each step, also beyond half of the timeout.
- **Fix:** Such a step is rounded down. With a timeout under 2 s no step fits, so `clock` is refused, also on a SQL server.
- **Test:** `WallClockTest.signalSafeStepIsNotRoundedUpBeyondItsBound`, `signalSafeClockIsRefusedWithABoundUnderASecond`
- **Cost:** With a timeout of 3 s, all steps of such a server are 1 s.
