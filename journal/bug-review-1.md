# review-1 (open): a crashed member deletes histories after a forced cold start

- **Found by:** an independent model tester of the fixes.
- **Symptom:** The member made no quarantine, and deleted its blobs within 3 s.
- **Cause:** By reading: after a crash its applied index is the snapshot's, so it sees no conflict, and the fix of known bug 27 deletes
  unreferenced blobs at the start.
- **Fix:** None yet. A stored commit index would show the conflict.
- **Test:** `OpenBugsIT.crashedMemberIsNotQuarantined`.
