# follower-missed-replacement: two open members of three elected no leader

- **Found by:** an independent model tester of the core.
- **Symptom:** A follower was paused during a replacement, and then the leader failed. The follower and the new member stayed without a
  leader.
- **Cause:** Ratis refuses its vote to a candidate outside the voter's membership, and the follower's own log was too old to win.
- **Fix:** `RaftReceiver` passes the request of an unknown candidate with a newer log under the replica's own id, and only for a new term,
  so that each term still has one vote.
- **Test:** `RaftRaceTest.unknownCandidateWithANewerLogGetsTheOnlyVoteOfItsTerm`.
