# Tests that failed by chance

One failure in a full build rejects a change, so each was traced to a cause. Most appeared only with a load average of 80 or more on 32 cores.

| failure | cause | change |
| --- | --- | --- |
| `SqlAdapterIT`: a deadlock's trace differed | the product; see sql-mysql-deadlocks.md | the wait probes of MariaDB and H2 |
| `RecoveryTest`: a reserved port was in use 0.16 s later | not proven. A reservation was a `TIME_WAIT` entry, which a reset can end, and the machine had 27,000 such entries for 28,000 ports | a half-closed connection holds the port until the process exits |
| `RunIT`: no case named `read-skew` | since a cycle's shape is only a variant, that bug's one confirmed case was a phantom in 5 of 6 runs | the test checks the group's title |
| the same test's limit of 6 operations, in a manual run | a write skew's only case had 8 operations in 1 of 6 runs, because the drain did not wait for variants | it waits for one variant that is a third shorter. Afterwards 11 of 12 runs had a case of 4 or 5 operations; the other was starved, as in the next row |
| `ScheduleReplayTest`: no raced step | probably none of 5 repetitions overlapped | 500 repetitions |
| `ShimsIT`: exit 3 | a 3 s campaign sent 2 statements, and was rightly inconclusive | the shortest campaigns that need a verdict run for 8 to 10 s |

A build took 22.5 minutes, because each module's unit tests ran in one process and the longest integration test started last. With one
unit test process for each 8 cores and reverse alphabetical order, it took 17 on a machine that was also busy with campaigns. The two changes were
not timed separately.

## Runs with faults are no longer fixed by their seed

`FaultCaseIT` failed once, and 16 repetitions of its steps showed two causes, each twice:

- The case reached its abort through a deadlock. The exported script took the uncited operations of the lock wait for a size threshold, and exited 3
  on the correct build. That was a defect of the export, which now discounts them.
- Seed 1 gave no sighting in 2,000 operations. With load running through each outage, that seed gave 6 to 19 kills and 0 to 13 sightings. The test assumed a
  fixed run, so it now fuzzes 8,000 operations, with the same assertions. It no longer shows that 2,000 suffice.
