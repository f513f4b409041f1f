# One unsupported call ended all sandboxed runs

**Found by** an independent model tester.

**Symptom.** After one run passed a descriptor, its worker stayed native: 8 of 200 runs were sandboxed instead of about 150, and the campaign exited 0.

**Cause.** `ModeSelector.runProblem` and the coordinator's `nativeWorkerIds` were never cleared.

**Fix.** An error costs its run only, and both flags end with the next sandboxed success. See [sandbox-fallback](sandbox-fallback.md). The old test asserted that sandboxed runs end, and was replaced.

**Test.** `ModeSelectorTest.unsupportedCallCostsOnlyItsRun`, `failedCheckIsRepeatedAtOnceAndLater`, and `PlacementTest.workerWhoseSandboxFailedTriesItAgainAndKeepsItAfterASuccess`.
