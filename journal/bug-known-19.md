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

**Against a minority of faults.** P1 covers faults of a minority of the replicas. Each remaining loss has a run without a loss that the deciding replicas cannot tell from it, and in which they must serve.

| Loss | Faulty replicas | The run that looks the same |
| --- | --- | --- |
| Old disk of a single replica | 1 of 1, a majority | A stop at the time of the copy |
| Memory snapshot, while the other holder of the finding is unreachable | 2 of 3, a majority | A pause, while that holder is down |
| Outdated stop record after a forced start | 2 of 3, after `--accept-data-loss` | A clean restart, while the third is down |
| Disk and configuration from before a growth ([record-14](bug-record-14.md)) | 1 of 3, **a minority** | The first start of the single replica |

The last one loses only what that replica acknowledges alone, and nothing that the three had acknowledged. A memory snapshot needs only one fault if it is of the leader, and is resumed with its old disk before the followers' election
timeout: the leader then writes other entries under the same term and index. That follows from Raft's log matching, and was not run. The leader's memory is its only record of what it has sent, so the manual forbids such snapshots.
