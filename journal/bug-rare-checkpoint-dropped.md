# rare-checkpoint-dropped: a case was called 1-minimal although its checkpoint was one of its removals

- **Found by:** a model that compared the code with the promises.
- **Symptom:** In a simulation, a resumed publication gave a case of 5 operations after a checkpoint of 4.
- **Cause:** It left the checkpoint after 17 fresh misses, which a rate of 10% gives one time in six. The check of the larger schedule then
  gave that removal only a few replays.
- **Fix:** The checkpoint gets about 60 replays, like a label series, and more in later attempts. A rate of 10% is then missed once in 500.
  A checkpoint that passes them all is still left, because its finding could otherwise never get a case. If it is a removal of the result,
  it [becomes the case](bug-known-16.md).
  The later attempts of one `isofarm shrink` ignored the checkpoints of its earlier ones, and now resume from them.
- **Test:** `PublicationProgressTest`: `scheduleIsNotMinimalIfARareCheckpointIsOneOfItsRemovals`, `secondAttemptOfAShrinkResumesFromTheCheckpointOfTheFirst`.
- **Cost:** 42 more starts for a checkpoint that no longer fails.
