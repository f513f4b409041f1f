# removed-leader-joint: no leader after a partition during the replacement of a leader

- **Found by:** an independent model tester of the fixes.
- **Symptom:** One follower is down, and the outgoing leader is partitioned for 6 s while the joint membership is the latest. No leader is
  elected, although a majority of both memberships runs. Nothing is lost.
- **Cause:** Ratis closes a candidate that is outside the new membership. The replica restarts closed, and its gate waits for the missing
  follower, as after a second crash.
- **Fix:** Open. Pausing the outgoing member's elections would keep it running, but by the sources of Ratis that does not suffice: a
  partitioned leader usually has the newest log, so it grants no vote, and `VoteContext` rejects it as a candidate. A fix must change Ratis.
- **Test:** `RaftRaceTest.outgoingMemberSurvivesAnElectionTimeoutDuringTheChange`, an expected failure.
