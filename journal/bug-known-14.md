# Connections that closed at a third of the deletes counted as noise

- **Found by:** A model review of the journal and the manual.
- **Symptom:** Exit code 0, also at 70%.
- **Cause:** Only an outcome that recurred at the same step about 9 times in 10 was a failure.
- **Fix:** A second sequential test counts all statements of the operation's verb in the repetitions, and sets a share of 25% against 5%. It excludes
  `COMMIT`, so random unknown commits pass, and `BEGIN`. A connection that was idle for 100 ms counts in neither test: a lock wait of another session
  had made an idle timeout replay. A crash in a repetition, which was dropped, is a failure of the run. Unchanged: commits that are unknown in under
  three quarters of their repetitions cannot be told from a correct target's, and the entry's other rules on limits, masking, comparators and the
  recovery probe.
- **Test:** `ErrorClassificationTest`: `connectionThatClosesAtManyOperationsIsFailure`, `idleTimeoutBesideSlowStatementIsNoFailure` and
  `crashInRepetitionIsFailure`. Expected failures: `connectionThatClosesAtEveryTenthDeleteIsFailure`, since the test separates the shares at 13%, and
  `ErrorTextsTest.errorCodesWithoutAMarkerStayDistinct`.
