# shrink-6: concurrent `shrink` commands drop cases from `report.json`

**Found by.** An independent model tester of the shrinker.

**Symptom.** Commands with one `--out` all wrote their case files, but `report.json`, which `retest` reads, lacked some.

**Cause.** `ShrinkDirectory.publishCase` read, changed and replaced the file without a lock.

**Fix.** It holds a file lock on `.report.lock` meanwhile.

**Tests.** `ShrinkDirectoryTest.concurrentProcessesKeepEveryCaseInTheReport`, which had 55 of 90 cases before.
