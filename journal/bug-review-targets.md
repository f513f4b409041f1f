# Regressions of the fixes of `clock`, `power-loss`, shared memory and the proxy

- **Found by:** An independent model tester who reviewed the fixes.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A case with a step of 241 ms was `fixed` by adding a `SIGUSR1` handler; with a short `start_timeout`, no step had an effect | The signal-safe clock truncated steps | It rounds them up | `WallClockTest.signalSafeClockStepsByWholeSeconds` |
| A log that was truncated before its data file was synced passed | The power loss restored the log | Names and truncations are reverted only if no content is lost and no call is held | `DiskTest` |
| Readers that reopen a file at `st_nlink == 0` read stale data | A hard link kept the replaced file | A descriptor keeps it | `DiskTest` |
| Another program's file in `/dev/shm` was deleted | Any polled mapping counted as ownership | Only writable mappings count, only after a crash, and an open file stays | `TargetLaunchTest.crashKeepsSharedFilesThatAreOpenElsewhereOrWereOnlyRead` |
| An idle transaction hid a disconnected client's hang | Its statement was cancelled | That happens only if another statement is blocked too | `ProxyVerdictIT.idleTransactionDoesNotHideTheHangOfADisconnectedClient` |
