# Half of an unknown commit passed the strong models

- **Found by:** an independent model tester of the checker
- **Symptom:** Exit code 0 under `strict-serializable`, and 1 under `read-atomic`.
- **Cause:** `RecoveryAnomalies` ran only on histories with a fault step, and skipped keys with a weaker transaction. A scan had
  no nil read of a key whose only writer was unknown.
- **Fix:** It runs on the keys of every unknown transaction, and no longer pairs each read with each write.
- **Test:** `ModelVerdictTest`
