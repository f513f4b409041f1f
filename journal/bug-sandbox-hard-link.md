# Writes under a name outside the data directory escaped the disk model

- **Symptom:** a file that was hard-linked into the data directory kept its unsynced data. The test also showed the opposite error: a sync through a link outside the directory was not seen, so synced data was lost.
- **Cause:** the model recognized a descriptor or a mapping by the path that `/proc` shows, which is the name by which it was opened.
- **Fix:** a path outside the directory is looked up by its inode. A link into the directory logs the file's unsynced writes, as a rename does.
- **Presized and mapped files** from outside had counted as synced too. Their unsynced pages are now logged as writes over zeros. Logging them as an append would lose a size that the journal has committed with the rename.
- **Test:** `PowerLossTest.completeLossLeavesOnlyWhatIsGuaranteed`; 10 of its 11 new rows for links failed before.
- **Left open** as [`sandbox-outside-writes`](bug-sandbox-outside-writes.md), and fixed later: an overwrite of synced bytes before the file enters the directory. Undoing it needs the old sectors of every file that the target writes anywhere.
