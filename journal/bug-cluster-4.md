# A failed unpack filled a worker's disk

- **Found by:** Two independent model testers, as cluster-4 and operator2-7.
- **Symptom:** One build exceeded the disk. After its campaign, a cached, correct build exited 3 with "No space left on device".
- **Cause:** The partly unpacked files stayed until the next download. The cache was also never evicted below `--cache-limit`.
- **Fix:** A failure deletes the files and the archive. The worker then evicts every unused bundle and tries once more. It also evicts them if a
  download leaves less than 1 GiB free.
- **Test:** `BundleCacheTest.failedUnpackLeavesNothingAndEvictsTheUnusedBundles`.
- **Cost:** A build that does not fit is downloaded twice for each attempt, and empties the cache.
