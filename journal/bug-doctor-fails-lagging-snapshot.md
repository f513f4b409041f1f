# `doctor` failed a correct target whose snapshots lag

- **Found by:** An independent model tester of the clients, as a lead.
- **Symptom:** With a lag of 1 ms under `serializable`, a check's read missed the preceding commit, and the exit code was 3.
- **Cause:** The checks assumed real-time order under every model.
- **Fix:** Without that order, a read that misses the check's only commit is polled on the same instance, for up to `statement_timeout`. If the write appears,
  the check is repeated with a delay of twice the lag, at least 1 s, after each commit. After an abort or several commits, a new write measures the lag.
  The first fix repeated every failed check with a delay of 1 s, which failed longer lags and hid an intermittent defect.
- **Test:** In `DoctorTest`: `laggingSnapshotPassesUnderAModelWithoutRealTimeOrder`, `lagOfAlmostTheStatementTimeoutPasses`, `defectThatARepetitionWouldNotShowIsReported`
- **Cost:** The first lost write takes `statement_timeout` to diagnose. A wrong read after several commits, in the checks of `APPEND` and `DELETE`,
  is still repeated once, because a serializable order may reverse them.
- **Later:** That repetition hid an append that was dropped once. The second transaction of those checks now reads the first one's write, which fixes their
  order under every model. A wrong read is then either an earlier state, which is polled on the same instance, or a defect that is reported at once.
  Test: `DoctorTest.wrongReadAfterSeveralCommitsIsRepeatedOnlyIfItLags`.
