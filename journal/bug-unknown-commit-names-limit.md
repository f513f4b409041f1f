# unknown-commit-names-limit: a rare commit timeout gave exit code 2

- **Found by:** an independent test with a correct server that answers 2% of its commits with `-UNKNOWN transaction timed out`.
- **Symptom:** Exit code 2, with the advice to declare a limit that the server does not have. The previous release exited 0.
- **Cause:** That text names a limit, and some of those commits were large. One such error counted as an undeclared limit, although the protocol
  prescribes `-UNKNOWN` for a commit that timed out and tolerates it at 10% of the commits.
- **Fix:** The reply is judged like any unknown commit. Only if it is too frequent or recurs at its step, and only large transactions got it, is it an
  undeclared limit.
- **Rejected:** Ignoring the text of `-UNKNOWN`. An adapter answers unclassified commit errors that way, so a real limit would be reported as a defect.
- **Test:** `ErrorClassificationTest.unknownCommitThatNamesALimitIsToleratedIfItIsRare`.
