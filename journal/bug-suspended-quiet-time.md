# A suspension of the machine counted as a quiet period

- **Found by:** A model that read the code.
- **Symptom:** A delay of 4 s ended after 2 s of running time if isofarm was stopped for 2 s. A target that is suspended too gets less time to
  show a write than the proof of a `lost-commit` states.
- **Cause:** Delays, the audit's waits and the duration of faults used elapsed time. Only the latest suspension could excuse a hang, and only for
  `statement_timeout`, not for a restart or a recovery.
- **Fix:** They use `SuspensionMonitor.getRunningNanos`. Suspensions of 0.5 s or more add up, within each of the three timeouts.
- **Test:** `FaultReplayTest.delayExcludesASuspensionOfThisProcess`, `SuspensionMonitorTest`.
