# removed-leader-stays-closed: a leader that had removed itself hung

- **Found by:** an independent model tester of the fixes.
- **Symptom:** After `apply-members` had replaced the leader, that process could not be added again.
- **Cause:** The batcher's thread waited without a timeout for a task of the closed Ratis server's executor, and the replica's restart
  waited for that thread.
- **Fix:** Commands go directly to the division, without that executor.
- **Test:** `MembershipChangeTest.leaderThatWasRemovedUnderLoadCanBeAddedAgain`.
