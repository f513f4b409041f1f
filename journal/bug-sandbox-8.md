# A store of equal bytes did not dirty a discarded page

- **Found by:** an independent model tester.
- **Symptom:** After a failed `msync`, a store copied its record into the mapping again and synced it. The restart dropped the record. `mapped-rewrite-after-failed-sync` is a second input.
- **Cause:** Stores are found by comparison, which cannot see equal bytes.
- **Fix:** The failing call clears its process's page table for the mapping. A discarded page that is present or unmapped at a later sync counts as dirty. So does one that another process maps, or that is mapped again or inherited by a child. A target that only repeats the `msync` is still reported, under the same 3 of 4 seeds as before. [sandbox-real-machine](sandbox-real-machine.md) has the other options.
- **The same kind:** a failed `msync` or `O_DSYNC` write discarded every write that overlapped its range, with the pages outside it. Such a write now stays dirty.
- **A gap of the first fix:** the target's own `MADV_DONTNEED` between the store and the sync erased the evidence. That advice now stops for the supervisor, without being a scheduling point.
- **Test:** `DiskFaultTest.storeOfEqualBytesMakesADiscardedPageDirty`, and `RandomDiskTest`.
- **Cost:** A load of the page, or of a neighbor that the kernel maps with it, hides the missing store.
