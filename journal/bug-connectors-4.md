# Exports accused a build whose `PUTIF` was fixed

**Found by** an independent model tester.

**Symptom.** A `PUTIF` had replied 0 but written, and another transaction read the value. On a correct build it replies 1, and the exports reported the same read as the anomaly.

**Cause.** Only the cited and the deleting transactions were decisive, and a garbage read cites only its reader.

**Fix.** Every transaction with a write other than `PUT` or `APPEND` is decisive. The Java export also skips the newer operations after an abort, where it ran them in a new transaction; that was read from the code, and has no test of its own.

**Test.** `PythonScriptTest.valueOfAConditionalPutThatNowSucceedsIsNoGarbage`. The script exits 3 on the fixed build, as for any case whose proof cites few of its operations.

**Cost.** An export says "inconclusive" in more cases.
