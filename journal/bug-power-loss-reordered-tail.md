# power-loss-reordered-tail: a power loss of all replicas needed an operator

- **Found by:** an independent model tester of the farm.
- **Symptom:** On each replica only the later page of an unsynced append had reached the disk. All stayed closed with "a majority has an empty or
  corrupt log", although no acknowledged byte had changed.
- **Cause:** A valid entry after an invalid one counted as corruption. That assumed that a disk writes the sectors of one append in order.
- **Fix:** Segments are preallocated with zeros, so an unwritten sector reads as zeros. The tail is an interrupted append if such a sector lies between the
  valid prefix and the next valid entry; etcd's write-ahead log uses the same sign. A medium can also zero a synced sector, so the tail still counts as
  damage if the replica has applied an entry in it.
- **Rejected:** Trusting the applied index alone. That file is not synced, so after a power loss it would excuse flipped bits in acknowledged entries.
  Syncing a commit index with every append, as a single replica does, would add an fsync to each commit.
- **Limit:** A medium that zeroes an acknowledged sector on a majority, while the applied index is stale too, looks like this power loss.
- **Test:** `LogRepairTest.tailWithAnUnwrittenSectorIsDamageOnlyIfAnEntryInItWasApplied` and `corruptEntryBeforeAnUnwrittenSectorIsDamage`.
