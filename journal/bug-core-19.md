# core-19: A shrink that ended in a partition saved nothing

- **Found by** an independent model tester of the coordinator and the worker.
- **Symptom.** The finding kept its whole history, although the worker had reached 4 operations.
- **Cause.** The last checkpoint was discarded 2 s after the end of the task.
- **Fix.** Its thread goes on until the coordinator answers. The fenced result is still not recorded, so the next attempt labels that
  checkpoint again.
- **Test.** `CheckpointSenderTest`.
