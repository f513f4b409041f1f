# A deadlocked maintenance task of Derby was a hang

- **Found by:** An independent model tester of the clients and connectors.
- **Symptom:** With `SYSCS_COMPRESS_TABLE` as the task, Derby got a hang. With a lock timeout, it got an error reply.
- **Cause:** Derby does not detect such a task's deadlock, and isofarm turns its lock timeout off. A disconnect then did not end the wait: it cancelled
  no task, and no connection's first statement while that was being prepared. Derby can also ignore an interrupt. The procedure wraps a conflict in its own error.
- **Fix:** On Derby a task is skipped while another runs, and a disconnect interrupts a task (`Store.cancelTask`) or a preparation. The shim library repeats
  the cancellation of a closed session at each `WAITS`. A task is skipped if any cause of its error is a conflict.
  Hangs in runs of 3,000 operations: 7 of 12 with only the tasks' changes, 1 of 8 with the repetition, 4 of 12 with the preparation's interrupt, and 0 of 12 with all.
- **Test:** `JdbcTargetIT.taskOfDerbyBesideAnotherIsSkipped`, `disconnectCancelsTheLockWaitOfATask`, `lockTimeoutInsideAProcedureSkipsTheTask`, and
  `ShimTest.ignoredCancellationIsRepeated`. Only those runs show the interrupt of a preparation.
- **Cost:** Derby's tasks do not race with each other. The runs still get "The conglomerate requested does not exist" from Derby, which was not examined.
