# proofs-6: a lost overwrite was titled "stale read"

- **Found by:** an independent model tester.
- **Showed as:** an engine that drops every overwrite for good got "stale read; needs an earlier version of the key". So did a store that lost a commit in a
  power loss under snapshot isolation (`lost-commit-titled-stale-read`).
- **Cause:** the classifier removes the writer's read, since the stale read does not need it. Without real-time order, nothing then says that the missing write follows
  the version that the reads return, so no quiet period could prove a loss.
- **Fix:** if the write stays missing and the checker has no proof, `LossExperiment` repeats with a read of the key before the write. It tries the blind write first,
  because that read can hide a bug of blind writes.
- **Test:** `RecoveryTitleTest.permanentlyDroppedOverwriteIsALostCommit`. The store of `lossThatNoQuietPeriodCouldProveGetsNone` now drops only blind overwrites,
  because the loss of its earlier store has become provable.

The second script had another cause. Its reader overwrote the key after the stale read, so the appended reads returned that write. The experiment now omits the later writes
of the key (`RecoveryTitleTest.lossThatItsReaderOverwritesIsALostCommit`).

**Cost:** One more experiment in the classification of a write that stays missing. It was not timed.
