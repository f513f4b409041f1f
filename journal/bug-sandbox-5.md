# A power loss cut off synced pages

- **Found by:** an independent model tester.
- **Symptom:** A store sized a segment by writing its last byte, mapped it, and called `msync` for each commit. The second commit in a page was reported as lost.
- **Cause:** Only a page's first write counted for the durable size, and only up to its last byte. Undoing the write of the segment's last byte then truncated synced data. `O_DSYNC` writes below an unsynced size had the same error.
- **Fix:** The writeback of a page that is new or beyond the durable size stores the size up to the page's end, and commits the journal up to the change that grew the file there. An `msync` stores the size of its whole range, because no comparison shows a store of zeros.
- **Test:** `PowerLossTest.completeLossLeavesOnlyWhatIsGuaranteed`, and `RandomDiskTest`, which fails if this fix alone is reverted.
- **Cost:** A power loss has fewer possible states, so a stored case that needs one of the others no longer reproduces.
