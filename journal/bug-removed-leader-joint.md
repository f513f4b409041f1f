# removed-leader-joint: no leader after a partition during the replacement of a leader

- **Found by:** an independent model tester of the fixes.
- **Symptom:** One follower is down, and the outgoing leader is partitioned for 6 s while the joint membership is the latest. No leader is
  elected, although a majority of both memberships runs. Nothing is lost.
- **Cause:** Ratis closes a candidate that is outside the new membership. The replica restarts closed, and its gate waits for the missing
  follower, as after a second crash.
- **Fix:** Open, and not attempted. Ratis has no hook before that decision.
- **Test:** `RaftRaceTest.outgoingMemberSurvivesAnElectionTimeoutDuringTheChange`, an expected failure.
