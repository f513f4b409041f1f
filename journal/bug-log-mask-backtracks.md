# log-mask-backtracks: masking a log took exponential time

- **Found by:** an independent model tester of the fixes.
- **Symptom:** `doctor` never ended if the target printed a long prefix of an `env` value, as a JVM does for options that end in `{data_dir}`.
- **Cause:** Two alternatives of the pattern for each punctuation character matched the plain character, so a later mismatch tried every combination.
- **Fix:** Each such group is atomic, except that of `%`, whose alternatives are disjoint. A run of backslashes is one group: another model
  tester showed that two plain ones were otherwise taken for one escaped (mask-misses-plain-backslashes).
- **Test:** `SecretsTest.logMaskDoesNotBacktrackOnAPrefixOfASecret` and `logMaskReplacesPlainBackslashesBesideEscapedPunctuation`.
