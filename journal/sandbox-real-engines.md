# Storage engines that the disk model was not tuned on

## Problem

False alarms of the disk model had been found one at a time, by the engines that it was developed with. The question was whether other engines fail only for their own bugs.

## What was run

One C server with optimistic concurrency control stored each commit in one transaction of the engine, with values padded by up to 5,000 bytes. At a start it loaded and verified all rows, and
then called `syncfs`, so that no unsynced commit of a killed process was served. It exited at any error. The server is not in the repository.

Each campaign had `model: strict-serializable`, `execution: sandbox`, `race_share: 0`, seed 1, one slot and `--duration 10m`, on four cores that were shared with builds and tests.
The builds were c32640c8 (first two rows), 00c9fdca (next four) and d84f6300 (last three). All engines are Debian 12's. "All" is `kill`, `power-loss` and `disk-error`; "loss" omits the last.

| engine | faults | slot time of fuzzing | transactions | power losses | disk errors | exit code |
| --- | --- | --- | --- | --- | --- | --- |
| TDB 1.4.8 (`mmap`) | all | 7m46s | 41,221 | 539 | 434 | 1 |
| WiredTiger 3.2.1 (`O_DIRECT` for data) | all | 7m21s | 34,274 | 497 | 386 | 1 |
| TDB | loss | 9m59s | 45,780 | 875 | | 0 |
| LMDB 0.9.24 with `MDB_WRITEMAP` | all | 9m59s | 134,648 | 1,802 | 1,454 | 0 |
| Berkeley DB 5.3.28, pages of 512 bytes | loss | 9m40s | 130,122 | 2,489 | | 1 |
| Tkrzw 1.0.25 (`O_DIRECT` and `O_SYNC`) | loss | 6m3s | 69,257 | 1,327 | | 1 |
| Berkeley DB, deleting its region files at a start | loss | 9m6s | 154,977 | 3,033 | | 1 |
| WiredTiger | loss | 6m6s | 47,859 | 997 | | 1 |
| LevelDB 1.23, with `RepairDB` after "Corruption" | all | 10m | 306,735 | 3,903 | 3,255 | 0 |

The rest of the ten minutes went to shrinking. LMDB had been tested before, but not with a writable mapping. Kyoto Cabinet 1.2.79 and Tokyo Cabinet 1.4.48 failed within 20 s, and got no long run.
Debian and conda-forge have no libmdbx, so it was not run.

## The failures

Every group was explained, and none came from the sandbox. Not every sighting of a group was examined. "Natively" means on the real kernel without isofarm, with `strace` to show or to fail calls.

| engine | cause | evidence |
| --- | --- | --- |
| TDB | The error of a commit's last `fdatasync`, which retires the undo record, is ignored. | Natively, `EIO` at that call gives an acknowledged commit. |
| WiredTiger | A commit of a large record succeeds although its log write has failed. | Natively, with a value of 20,000 bytes, the acknowledged value is gone after a restart. With 100 bytes the commit fails. |
| WiredTiger | At a switch of log files, a large record goes to the old file, and only the new one is synced. | Natively, 13 of 400 commits were acknowledged with an unsynced log file. |
| Berkeley DB | A failed `fdatasync` of the log is repeated until it succeeds. | The trace of a 20 s campaign: two failures, discarded pages, then the acknowledgement. |
| Berkeley DB | Recovery reads the torn region file `__db.001`, and dies. | Natively, that file with only its first page reverted gives SIGSEGV. Before a SIGBUS, the trace shows the loss of the write that sized it. |
| Berkeley DB | Recovery after a kill syncs data pages, but not the log that it has read from the page cache. | The trace: a write at offset 135711 of the log is lost, and the next start reports a page beyond "end of log at 7/135711". |
| Tkrzw | Without `O_SYNC`, its hard synchronization of a direct file is only `sync_file_range`. | Natively, no `fsync` occurs. |
| Tkrzw | Recovery writes a copy through a mapping, and renames it over the database without a sync. | Natively, no sync precedes the rename. Two unreduced findings also follow such a loss. |
| LevelDB | A torn last record of the manifest prevents the start. | Natively, such a record gives the same "checksum mismatch". |
| Kyoto Cabinet | Recovery renames its copy over the database although a write of the copy has failed. | Natively, 1,492 of 3,000 keys are lost, and none without the error. |
| Tokyo Cabinet | A commit truncates its undo log without a sync. | Natively, no sync precedes the reply. |
| Tokyo Cabinet | Recovery trusts an undo log whose writeback has failed, and which reads as zeros. | Natively, a zeroed log gives the same SIGBUS. |

## SQLite

A night had reported that SQLite 3.40.1 in WAL mode with `synchronous = FULL` serves a commit that a power loss then removes. That was reproduced without isofarm, on ext4 on a loop device.
A writer was killed at the entry of its `fdatasync`. A new process read the row. A copy of the device, taken then, did not have it. Without the kill it did.
The commit was never acknowledged, so this violates only models under which a value that was read must stay.
