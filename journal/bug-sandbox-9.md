# An msync of an O_TMPFILE was ignored

- **Found by:** an independent model tester.
- **Symptom:** A store filled an `O_TMPFILE` through a mapping, called `msync`, linked the file and synced the directory. The power loss dropped the data.
- **Cause:** The model reached a mapped file only by a name. `sync` and `syncfs` missed such stores too.
- **Fix:** A file without a name is reached through a descriptor of one of the node's processes. Without one it can never be linked. Its first link counts as its creation.
- **Test:** `PowerLossTest.completeLossLeavesOnlyWhatIsGuaranteed`, and `RandomDiskTest`.
- **Cost:** A sync searches the node's descriptors for a mapped file without a name. It was not timed.
