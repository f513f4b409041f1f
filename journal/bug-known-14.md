# Real defects counted as noise

- **Found by:** A model review of the journal and the manual.
- **Symptom:** Exit code 0 for a server that closed the connection at 70% of its deletes. `commit failed (2101)` and `commit failed (4100)`
  shared a group. A warning about inotify's "No space left on device" at the start made every crash inconclusive.
- **Cause:** Only an outcome that recurred at the same step about 9 times in 10 was a failure. A code needed a word such as "code", and the
  whole log counted as a sign of a full disk.
- **Fix:** A second sequential test counts all statements of the operation's verb in the repetitions, and sets a share of 25% against 5%, or 10%
  if no other verb loses a connection. It excludes `COMMIT`, so random unknown commits pass, and `BEGIN`. A connection that was idle for 100 ms
  counts in neither test: a lock wait of another session had made an idle timeout replay. A crash in a repetition is a failure of the run.
  A number that is all the detail of a failure is a code, unless it is in an unknown outcome or takes over three values in a run: a model tester
  showed that a transaction id there hid a failure. A shrink [tests](bug-shrink-swaps-error-code.md) whether it is an id. Log lines that precede readiness explain nothing.
- **Test:** `ErrorClassificationTest`, `ErrorTextsTest.errorCodesWithoutAMarkerStayDistinct` and
  `VaryingErrorTextTest.storedErrorWithAMaskedCodeStillReproduces`.
- **Cost:** about 700 statements of the verb before a share of 10% is accepted.

| remainder | state |
| --- | --- |
| commits that are unknown in under three quarters of their repetitions; closes at under 7% | No fix: a correct target's noise gives the same replies. The expected failure is `connectionThatClosesAtFewDeletesIsFailure` |
| an error that names a limit, only in large transactions, without `target.limits` | No fix: a correct target with that limit gives the same replies. An earlier, larger commit proves nothing, since limits on memory and locks are shared. The expected failure is `defectThatNamesALimitInALargeTransactionIsFailure` |
| a comparator bug | No fix: a collation gives the same replies. Exit code 2 fails the gate |
| a harmless full-disk line that first appears after the start, and a crash | The run is inconclusive. Free space is no evidence, since other instances free theirs at once |
| the recovery probe's writes hide a counter that recovery set back | 60% of the outages read the acknowledged keys, and write new ones, before the probe that ends them |
| a write that is refused only at `COMMIT` after a restart | Fixed. A commit outside the history would be a false anomaly, so each `RefusedKey` is overwritten after the last step of a run or replay. The test is `FaultReplayTest.keyThatIsRefusedAtCommitAfterRecoveryIsHang` |
