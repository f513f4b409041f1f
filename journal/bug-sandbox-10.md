# A direct read showed a discarded page

- **Found by:** an independent model tester.
- **Symptom:** After a failed `fdatasync`, a store checked its record with an `O_DIRECT` read, found it, and did not write it again. It was reported for a lost commit.
- **Cause:** Reads are not traced, and discarded pages left the cache only at the restart. A buffered read after `POSIX_FADV_DONTNEED` had the same error.
- **Fix:** A file's discarded pages are evicted once a readable descriptor has `O_DIRECT`, by `open` or `fcntl`, and at that advice. They are clean, so Linux may evict them at any time. The advice is traced without being a scheduling point, which keeps stored executions.
- **Test:** `DiskFaultTest.directReadDoesNotShowADiscardedPage` and `failedCallHasItsResultAndLeavesItsFileForTheNextStart`.
- **Cost:** One stop for each `POSIX_FADV_DONTNEED`.
