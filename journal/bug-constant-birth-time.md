# Every file had the same birth time

- **Found by:** an independent model tester.
- **Symptom:** A store that orders its segments by `stx_btime` replayed them in the wrong order.
- **Cause:** `statx` claimed `STATX_BTIME`, and gave a constant.
- **Fix:** A file's birth time is the virtual time of its first change.
- **The same kind:** a file got the time of its next `stat` as its modification time if a power loss had undone a write, if a kill had followed its last write, or after a store to a mapping. These now keep the time of the write or of the sync.
- **Test:** `PowerLossTest.powerLossKeepsBirthAndModificationTimes`, and the case `store_to_a_mapping_has_the_time_of_its_sync` of `ConformanceTest`.
- **Cost:** The model keeps one more time for each file. It was not timed.
