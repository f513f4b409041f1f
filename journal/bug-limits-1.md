# limits-1: one harmless log line excused every later crash

- **Found by:** An independent model tester.
- **Symptom:** After inotify's "No space left on device", each crash of the instance was discarded as a full disk.
- **Cause:** `Instance.checkDiskSpace` searched the log and the error for that text.
- **Fix:** Only [measurements](excused-failures.md#a-full-disk) count, and the report counts the discarded runs.
- **Test:** `ErrorClassificationTest.messageOfAFullDiskExplainsNoFailure`, `RestartWarningTest`, `DiskSpaceMonitorTest` and `ExcuseIT.failureOnAFullDiskIsInconclusiveUnlessItIsAMemoryFault`.
  The last replaces two tests whose servers only printed the message on a disk with free space: it fills a real file system.
- **Cost:** One `statvfs` for each native instance every 500 ms, or every 5 ms below 2 GiB of free space.
