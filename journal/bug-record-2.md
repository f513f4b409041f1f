# record-2: two candidates close a healthy replica

**Found by.** An independent model tester of the whole cluster under faults.

**Symptom.** With one replica down, about 1 in 90 simultaneous elections ended in `NoSuchFileException: raft-meta.tmp`, and all
service stopped.

**Cause.** The election thread of Ratis locks the wrong object (RATIS-2761), so it and `requestVote` wrote the vote file at once,
and one rename failed.

**Fix.** `VoteFile` serializes the writes, and never lowers the term or replaces a vote. `RatisInternals` installs it by
reflection, so another version of Ratis without those fields fails at every start.

**Tests.** `RaftRaceTest.concurrentWritesOfTheVoteFileDoNotFailTheReplica` forces the interleaving.
