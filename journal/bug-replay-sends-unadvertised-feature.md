# `replay` accused a build of a feature that it lacks

**Found by** an independent model tester.

**Symptom.** A server without `scan-limit` got a case's `SCAN ... LIMIT`, ignored the option, and failed.

**Cause.** Only the worker checked a schedule against `FEATURES`.

**Fix.** `replay --campaign`, `retest` and `bisect` check it too, and are inconclusive. That costs `replay` one more start for a case with optional features. With `--attach` or `--keep-data` it does not check.

**Test.** `ReplayIT.buildIsNotSentAFeatureThatItLacks`.
