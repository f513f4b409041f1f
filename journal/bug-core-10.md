# core-10: One worker with a full disk failed the jobs of the whole farm

- **Found by** an independent model tester of the coordinator and the worker.
- **Symptom.** It used all five attempts of seeds, shrinks and retests within seconds.
- **Cause.** A failure to store a bundle was an `error`, and every failure of a job other than a seed counted.
- **Fix.** It is now a setup failure, with a backoff. While another working worker has not failed the job, each worker uses at most one
  attempt, and none if it already has a setup failure.
- **Test.** `PlacementTest.oneBrokenWorkerDoesNotUseUpTheAttemptsOfAJob`.
