# lost-append assumed session order (also shrink-7)

- **Found by:** an independent model tester of the checker, and one of the shrinker
- **Symptom:** A correct target whose reads lag got `lost-append` under `read-committed`, and cycles were shrunk to cases that the
  model allows.
- **Cause:** Every model forbade it, and so did the test oracle.
- **Fix:** Only models with session order forbid it, between transactions at the run's level. Elsewhere the audit proves a dropped
  append as `lost-commit`.
- **Test:** `ModelVerdictTest`, `OracleTest`
