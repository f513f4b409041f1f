# shrink-5: A publication that moved to another worker ignored its checkpoint

- **Found by** an independent model tester of the shrinker.
- **Symptom.** The second worker's task had `has_checkpoint: false`, and it reduced the whole history again.
- **Cause.** The checkpoint was withheld if the reduced schedule was smaller, although that one can fail only on a reused process.
  A worker also dropped a checkpoint after three fresh misses, which a rate of 30% gives one time in three.
- **Fix.** The checkpoint is always offered, and `check-record` requires that. The worker tries the smaller schedule first, and gives the checkpoint
  14 further replays before it returns to the history.
- **Test.** `FirstCaseTest.publicationIsOfferedACheckpointThatIsLargerThanItsReducedSchedule`, `PublicationProgressTest.fewMissesOfACheckpointDoNotRestartFromTheFinding`.
- **Cost.** Those replays, for a checkpoint that no longer fails.
