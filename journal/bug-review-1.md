# review-1: a crashed member deletes histories after a forced cold start

- **Found by:** an independent model tester of the fixes.
- **Symptom:** The member made no quarantine, and deleted its blobs within 3 s.
- **Cause:** After a crash its applied index is the snapshot's, so it saw no conflict with the leader's log. The fix of known bug 27 then
  deleted the unreferenced blobs.
- **Fix:** `AppliedEntryFile` keeps the highest applied entry across starts, at the cost of one write without fsync for each batch. A start
  whose log a leader has truncated leaves its blobs to the ordinary collection. After a power loss the file can be as old as the page cache,
  and a conflict in only the later entries gives no quarantine.
- **Test:** `DivergenceTest.crashedMemberQuarantinesTheEntriesThatItHadApplied`.
