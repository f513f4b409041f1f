# review-1: a crashed member deletes histories after a forced cold start

- **Found by:** an independent model tester of the fixes.
- **Symptom:** The member made no quarantine, and deleted its blobs within 3 s.
- **Cause:** After a crash its applied index is the snapshot's, so it saw no conflict with the leader's log. The fix of known bug 27 then
  deleted the unreferenced blobs.
- **Fix:** `AppliedEntryFile` keeps the highest applied entry across starts, at the cost of one write without fsync for each batch. A start
  whose log a leader has truncated leaves its blobs to the ordinary collection. That missed a file that a power loss had
  reverted, and a conflict in a part that the leader had compacted, as it does at every clean stop. So a forced start that bypasses a member
  also commits `RecordForcedStart`, and `ForcedStartCheck` compares the local log with it before the leader changes anything.
- **Cost:** The replicas' protocol and the snapshot file have new versions. Each append has 5 more bytes, and 25 for each replica that
  was ever forced. A member whose extra entries were never committed also makes a quarantine.
- **Test:** `DivergenceTest.crashedMemberQuarantinesTheEntriesThatItHadApplied`, `snapshotReplacesOnlyAStateThatTheForcedStartInherited`
  and `memberOfAForcedStartRestartsWithoutQuarantine`.
