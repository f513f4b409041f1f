# A store after mprotect did not dirty a discarded page

- **Found by:** an independent model tester.
- **Symptom:** A store kept its mapping read-only between copies, repeated the copy after a failed `msync`, and lost the record.
- **Cause:** [The fix of sandbox-8](bug-sandbox-8.md) skipped read-only mappings, and `mprotect` was examined only after an `mmap` without `PROT_WRITE`.
- **Fix:** It is also examined after a failed writeback that finds a read-only mapping.
- **Test:** `DiskFaultTest.storeAfterMprotectMakesADiscardedPageDirty`.
- **Cost:** Such an `mprotect` counts as a store to each discarded page of the file.
