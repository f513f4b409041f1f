# The recovery probe exceeded declared limits

- **Found by:** An independent model tester of the connectors and fault injection.
- **Symptom:** A cluster with `transaction_writes: 5` never counted as started.
- **Cause:** The probe always wrote eight keys.
- **Fix:** It keeps the limits on writes, operations and bytes. Fewer keys reach a given shard less often.
- **Test:** `FaultReplayTest.recoveryProbeKeepsDeclaredLimits`.
