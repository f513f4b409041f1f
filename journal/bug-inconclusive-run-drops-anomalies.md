# An inconclusive run dropped its latest anomalies

- **Found by:** a model review of the code.
- **Symptom:** If a suspension of isofarm or a full disk ended a run, the anomalies and errors since its latest check were not reported.
- **Cause:** The exception skipped the final check.
- **Fix:** `SeedRunner` checks the steps so far before it rethrows. After an interrupted system call, which can explain
  an anomaly, the run stays inconclusive.
- **Test:** `InconclusiveRunTest`.
