# record-1: a vote during an append loses an acknowledged entry

**Found by.** An independent model tester of the whole cluster under faults.

**Symptom.** After a network delay of a second, the old leader replied 200 and the new leader lacked the finding. The old leader
then applied nothing more, and stayed ready.

**Cause.** Ratis 3.3.0 checks an append's term under its lock and adds the entries later. In between, the follower voted for a
candidate without them, and then acknowledged them in the old term. No release has the fix (RATIS-2644), and a term check without
the lock, as in that fix, still lost the finding.

**Fix.** `RaftReceiver` grants a vote or starts an election only when no append is in flight, and counts an append only if the
term, read under the division's monitor, is unchanged. A vote request during a write of over 200 ms fails, which can cost an
election round.

A replica that has already diverged closes, moves its state to `quarantine/diverged-TIME/` and catches up. It notices a leader's
entry whose term contradicts an applied one. A forced cold start on empty disks reuses terms, so a start also notices that its
committed nonce has no effect locally, or that the leader's log with that nonce is a prefix of the log from before the start. For
conflicts that terms do not show, see [review-1](bug-review-1.md).

Other later fixes of Ratis are worked around from reading; `RatisWorkaroundTest` covers our side of 2645, 2731 and 2834, but no test
forces the defect inside Ratis:

- RATIS-2645: `VoteFile` reports every failed vote write.
- RATIS-2719: the cache eviction thread stops before the log closes.
- RATIS-2731: a failed entry fails its future instead of throwing. A snapshot that fails to load during a close can still block
  it.
- RATIS-2834: a failed request to start an election becomes a refusal.
- RATIS-2902: a snapshot is refused while log writes are queued.

A timeout for closing a server was rejected: the old log thread could write beside the new one.

**Tests.** `RaftRaceTest.followerDoesNotBothAcknowledgeAnEntryAndElectACandidateWithoutIt` suspends a thread of Ratis at a log
statement to force the interleaving. `DivergenceTest` also starts a cluster from the quarantined directory.
