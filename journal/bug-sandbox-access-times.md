# A new file in the sandbox was accessed up to a day ago

- **Found by:** A model review of [the wall clock that varies by seed](bug-time-seeded-bug-is-fixed.md).
- **Symptom:** `touch a; stat -c %X a` printed a time of up to a day before `date`. A server that evicts files by access time would take each for old.
- **Cause:** The access time was a constant, which did not move with the seed's wall clock.
- **Fix:** It equals the modification time. The inode's own access time would show the host's clock after a read. Seeds of formats 4 and 5 keep the constant.
- **Test:** `StartCrashTest.sandboxedAccessTimeOfANewFileFollowsTheWallClock`, `startsOfOlderFormatsKeepTheirProcessIdsAndAccessTimes`
- **Cost:** None. A read does not advance the access time, as under `noatime`.
