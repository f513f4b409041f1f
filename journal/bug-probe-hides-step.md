# A case of a cluster can need the commit of a probe

- **Symptom:** with `last-id-reused`, a 1-minimal case lacks the commit before the kill that the bug needs.
- **Cause:** every replay on a cluster commits probes: at its start, at each recovery, and to find the leader.
- **State:** open. Pages show the probes and scripts send them, but no removal tests them. The options are in [truthful-titles.md](truthful-titles.md).
- **Test:** `RoleReplayTest.replayCommitsOnlyTheWritesOfItsRequests`
