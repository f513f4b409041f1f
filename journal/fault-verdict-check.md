# Determinism and false alarms of sandboxed faults, through the command line

The earlier trace figures came from the supervisor's own benchmark. This check used `isofarm fuzz` and `isofarm run`.
[journal/measurements/faults.md](measurements/faults.md#determinism-and-false-alarms) has the counts. The traces are those of 9a2538da, and MySQL's of ff943418. The campaigns
ran for 2.5 to 5.5 minutes each on builds from 2e99de69 to 9a2538da. The load average reached 260, so the goals' counts were out of reach. An earlier series at
2e99de69, before snapshots, had one hash in 12 to 14 runs of each of the first six targets.

| observation | cause | result |
| --- | --- | --- |
| Badger had no `trace_hash` in 7 of 7 runs. | A thread spins after the first start, and a run that learns a yield point is not exact. Each `fuzz` process learned it anew. | `fuzz` repeats such a run. All later runs learned a point with the same hash. |
| MongoDB ended with an internal error. | A snapshot passes the log of its start as one chunk, which exceeded the ring buffer. | Fixed. |
| Badger lost a commit after a kill and a power loss. | [The model](sandbox-disk-model.md#false-alarms-and-false-passes-that-were-found) let a kill separate an `O_DSYNC` write from its sync. | A false alarm; fixed. None in 1,131 further faults. |
| MariaDB did not start after a power loss. | isofarm's own `GRANT` rewrote an Aria page at each restart, and the page was torn. | A false alarm of the set-up; fixed. None in 132 further faults. |
| Badger had phantoms and a lost update after a scan. | Its conflict check covers only the keys that were read. They need no fault. | Later campaigns had no scans. |
| MariaDB with `innodb_snapshot_isolation` had a read skew. | A locking read through a secondary index missed a row that was deleted after the snapshot. It needs no fault. | Later campaigns used `serializable`. |
| The stand-in lost commits. | The campaign lacked `--durability power-loss`. | A true finding. |

The check of `execution: auto` now ends with a restart if the campaign has one, since a recovery can read inputs that a first start does not. Its length is a count of
events instead of 250 ms of host time, so that both probes restart at the same step.

**Not done.** A node that exits after each long pause ends its runs at that pause, and the report does not count those runs. With `kill` listed, it could be restarted instead.
