# Emulated calls that differed from Linux

- **Found by:** an independent model tester, as leads, and a review of the emulated calls.
- **Symptom:** No campaign showed these. Each could accuse a correct target, or hide a bug.
- **Cause:** The emulation was simpler than the kernel; see the table.
- **Fix:** See the table.
- **Test:** Four cases of `ConformanceTest`, which compares with the real kernel; `LimitTest`; `DeterminismTest.processorDoesNotShowTheFrequencyOfTheHost`; rows of `PowerLossTest` and `DiskFaultTest`.

| before | now |
| --- | --- |
| `timer_getoverrun` and `si_overrun` were 0. | Overruns are counted. `ssi_overrun` of a signalfd is still 0. |
| CPU clocks were shared, and advanced by 1% of each sleep. | Each thread and process has its own, which advances by 1 µs for each intercepted call. `getrusage` and `times` still give 0, because a JVM's collector paces itself by them and stored cases would change. |
| `cpuid` gave the host's frequency for a counter of 1 GHz. | It gives none. |
| `setrlimit` above 4,096 descriptors succeeded without raising the soft limit. | It raises that to the hard limit. `EPERM` would stop servers that start natively. |
| `TCP_INFO` showed a closed socket. | It shows the state. |
| The `munmap` that releases a `flock` woke no waiter. | A waiter for a file that has had a shared mapping tries again every 10 ms. |
| A file that was opened after a reported writeback error reported it again. That hid the bug of reopening a file and repeating the sync. | It reports none. |
| A store to a mapping did not make `fsync` commit the journal. | It does, because it changes the modification time. |
| A durable truncation or hole kept its zeros in a sector, but lost an earlier write there. No such sector ever existed. | The page is durable. Two rows of `PowerLossTest` had expected the old state, which neither ext4 nor XFS [showed](sandbox-real-machine.md#a-comparison-with-ext4-and-xfs). |

**Cost:** A waiter for such a lock wakes every 10 ms of virtual time. The changes were not timed.
