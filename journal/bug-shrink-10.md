# shrink-10: One failed start of the target ended a whole publication

- **Found by** an independent model tester of the shrinker.
- **Symptom.** With 15% of the starts failing, a deterministic lost update got no case, and its findings ended as `failed`.
- **Cause.** A publication needs about 40 starts, and the exception of any one ended the task.
- **Fix.** `StartRetries` repeats a failed start in every instance pool, once the build has started in that process.
- **Test.** `InstancePoolTest.failedStartIsRepeatedOnlyIfTheTargetHasStartedBefore`.
- **Cost.** A build that stops starting is reported after 12 attempts, or after 3 start timeouts.
