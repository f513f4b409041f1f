# known-19: remaining ways to lose acknowledged data

**Found by.** A model's review of the manual and the journal.

**Symptom.** The manual listed five conditions.

**Cause.** Each is outside what the recovery gate could observe.

**Fix.** Two are fixed, one is narrowed, and two have no fix.

- A corrupt last entry of a single replica: fixed. Such a group fsyncs the index in `CommitIndexFile` before it acknowledges,
  which costs a second fsync for each entry. A shorter log is quarantined, and the replica stays closed until forced. The entry
  itself has no second copy.
- Membership changes: reading found one hole, which is fixed. A disk from before a group grew from one member opened alone. The
  gate now also waits for configured peers that the disk has never known, if they are half of the configuration. The model still
  has a fixed membership, and a restored `cluster.json` defeats the check.
- A bypassed member that confirms an outdated stop record: narrowed. Forced replicas poll it until it replies, which revokes the
  record. Before that, no fix exists: the member has received nothing, and the restored replica remembers nothing, so both see
  exactly a clean restart while the third is down, which is promised to work.
- An old disk of a single replica: no fix exists. The process reads the same bytes as after a stop at the time of the copy, when
  it must open, and there is no other copy of the state.
- A replica resumed from a snapshot of its memory: no fix exists. With the third replica down, it and a lagging peer see exactly a
  pause of that replica, after which they are promised to serve. Only the third replica knows the difference.

**Detection.** The loss stays, but it no longer gives a pass. Each reply to a worker has the leader's applied index, and the worker sends the latest back
(`LogMark`). Comparing it with the present index would fail once the new log has grown, and terms repeat after a rollback. So a mark also has a random id of its
leadership, and a mark of another leadership is compared with the index at the start of this one. The campaigns that were running then count as restored.
The few entries of an election can hide a loss of as many, and workers that all restarted remember nothing.

**Tests.** `CoordinatorClusterTest.workerRevealsTheOldDiskOfASingleReplica`, `RecoveryTest.singleReplicaDetectsACorruptLastEntry` and `diskFromBeforeTheGroupGrewDoesNotOpenAlone`,
`RecoveryGateTest.bypassedMemberIsPolledUntilItReplies`.
