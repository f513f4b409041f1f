# A short append overwrote the log

- **Found by:** an independent model tester.
- **Symptom:** `shorten-write` hit `pwritev2` with `RWF_APPEND` and the offset -1. The prefix was written at the file position, over synced records. `short-write-drops-rwf-append` is a second input.
- **Cause:** The prefix of a vector was written by `write` or `pwrite`, which have no flags.
- **Fix:** The same call is executed with a shorter vector. The model also knows `RWF_NOAPPEND`.
- **Test:** `DiskFaultTest`, and `RandomDiskTest.operationsWithShortWritesAgreeWithKernel`.
- **Cost:** None. The number of calls is unchanged.
