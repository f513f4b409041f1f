# multi-line-secret-unmasked: short lines of a secret stayed in logs and crash reports

- **Symptom:** Lines of fewer than 8 characters were visible if a report's 300-line limit or the log's capacity truncated their secret, or if
  the secret had a carriage return. Longer lines were already masked one by one.
- **Cause:** Short lines matched only as part of the whole secret, and `CrashScanner` removed carriage returns before it masked.
- **Fix:** `LogMask` also replaces each sequence of two or more lines of a secret that has at least 8 characters, with any line terminator.
  The scanner removes carriage returns after masking.
- **Rejected:** Reading past each limit would need code at each truncation, and cannot help if the process dies while it prints. A pattern
  for each prefix and suffix has quadratic size.
- **Remaining:** One isolated line of fewer than 8 characters is not masked, like any other part of that length.
- **Test:** `MultiLineSecretTest`.
