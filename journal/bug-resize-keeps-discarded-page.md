# An extension kept a discarded page in the cache

- **Found by:** an independent model tester.
- **Symptom:** After a write, an extending `ftruncate`, a failed `fdatasync` and `POSIX_FADV_DONTNEED`, a read showed the discarded record. The store did not write it again, and was accused of losing it.
- **Cause:** The eviction took every later resize for a change that dirties the page.
- **Fix:** Only a resize that zeroes existing bytes does. An extension saves no sector, so undoing it cannot restore the discarded content.
- **Test:** `DiskFaultTest.failedCallHasItsResultAndLeavesItsFileForTheNextStart`.
- **Cost:** None.
