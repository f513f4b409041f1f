# forced-replacement: a replacement that runs during a forced cold start cannot be added

- **Found by:** an independent model tester of the core.
- **Symptom:** `apply-members` waited for ever.
- **Cause:** The override raised the new replica's term above the leader's. Ratis ignores the term of a peer that it is adding.
- **Fix:** The leader adopts that term, as for any other follower. Cost: one election.
- **Test:** `MembershipChangeTest.replacementWithAHigherTermThanTheLeaderIsAdded`.
