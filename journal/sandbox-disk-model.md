# The disk model of the sandbox

## Problem

The native `power-loss` reverted each file to its last sync, whole. It kept deletions, kept a rename after any later sync, tore nothing, refused
`msync`, and fell inside a commit only by a race. It missed three of five defects of a small log store, and there was no fault for a failing disk.
A state that no real machine can produce is a false alarm, so the model had to follow real file systems, and not only POSIX.

## What ext4 and XFS guarantee

The sources that were read are `ext4_sync_file` (Linux 3.8 and 4.14), `xfs_dir_fsync` and `xfs_file_fsync` (4.x and 5.x), and the later change of
`xfs_fsync_seq`. The other rows rest on knowledge of the kernel, and were later [compared with ext4 and XFS](sandbox-real-machine.md#a-comparison-with-ext4-and-xfs).

| question | answer | in the model |
| --- | --- | --- |
| Can directory operations be reordered? | No. Each file system has one journal, whose transactions commit in order. | A loss drops a suffix. |
| What does a sync commit? | The transaction that last touched the inode: `i_sync_tid` or `i_datasync_tid` in ext4, the inode's commit sequence in XFS. | Two sequence numbers for each inode. |
| Does the sync of a new file persist its name? | Yes. The inode and its entry are created in one transaction. | The creation sets both numbers. |
| Does it persist the file's rename? | `fsync` does, because the change time is logged. On ext4, `fdatasync` does not. | A rename sets only the first. |
| Does `fsync` after an overwrite commit earlier renames? | Only if the write changed the modification time, whose clock ticks every 1 to 10 ms. | Only if 10 ms have passed since the last change of it. |
| Can an append survive an earlier creation that is lost? | No. Its size and its extent are metadata of a later transaction. The same holds for the first write to a block of `fallocate`. | Such a write is *allocating*, and requires the journal up to itself. |
| Can the size survive without the data? | On ext4, with unwritten extents or within the last block. | The outcome `ZEROED`. |
| Does a rename over a file flush its data? | ext4 starts the writeback (`auto_da_alloc`); XFS does not. | No. |
| Is a direct write durable? | It is in the device's cache, and any regular file's sync flushes that. | A flag on the write. |
| What follows a failed writeback? | The pages are clean and keep their content. Each open file gets `EIO` once. A later write to the page writes all of it. | `fail-writeback`. |

The first draft gave `EIO` only to the failing call. PostgreSQL's backends each have their own descriptor of the log, so a second backend could have
acknowledged a discarded record. Each descriptor now gets the error once.

## Decisions

**Ordered metadata, not POSIX.** With any subset of directory operations, a target that syncs a new file but not its directory loses commits. That happens on neither
file system, so it would be a false alarm. The cost is that such a defect is never reported, although other file systems can show it.

**Undo, not redo.** The tmpfs holds the page cache's view, and a change stores the sectors that it replaced. An append stores nothing. The other design, a durable
image with a log of new bytes, would copy every byte that a target writes.

**One rule for syncs and for survivors.** A power loss first makes the chosen changes durable with the code that a sync uses, and then undoes the rest in reverse. Keeping
a sector thereby keeps its earlier writes, its size and its journal prefix, so no choice can build an impossible state. A separate pass that pinned sectors was
dropped on paper, because it repeated every rule.

**Deleted files are kept by a link** beside the data directory, whose count `stat` hides. A copy would miss later writes through an open descriptor, and
an open descriptor in the supervisor would be state outside the instance, which a snapshot cannot copy.

**Mapped stores are found by comparison** with a copy of the file's data pages, at a sync, a write or a kill. `SEEK_DATA` skips holes, so the native limit of 4 MiB is gone. Only
the synced and the latest version of a mapped sector can survive.

**A discarded page is evicted at the restart.** Linux can keep it longer, and a recovery then builds on data that is not on the disk. Nearly every database would fail that, and
"restarted on a healthy disk" promises less.

**`repair-disk` restarts the node as part of one step.** With separate steps, a reduction could remove the restart and report the node's refusal as a hang.

**A loss is a seed and a set of change numbers**, not a list of steps. The search cannot know what will be unsynced when it arms a deferred power loss. The
seed picks a mode for each file, such as "tear the latest write", keyed by the name without its digits and by the position from the latest write, so that it
survives the removal of earlier transactions. The numbers are fragile, so they are shrunk last.

**An outage of its own.** The general outage holds ten rounds and waits for failovers. `DiskOutage` only arms a fault, sends 1 to 12 commits or tasks and restarts, up to three
times, also inside the recovery.

## False alarms and false passes that were found

- **MariaDB lost every commit.** It compares the device of its log with that of `/dev/shm`, takes a match for persistent memory, and then never syncs. The
  sandbox had one tmpfs for both. `stat` now shows `/dev/shm` as another device.
- **Badger lost a commit after a failed `O_DSYNC` write.** The model had executed the write, which advanced the file position, and then returned `EIO`. Linux stores the
  position only if the call succeeds, so Badger's next record belongs over the failed one. The position is now restored.
- **A case was "fixed" on an unfixed build** that made one more unsynced write, because `lost_changes` then named that write. Retests now also drop the restriction and
  try other seeds. A radius of four around a stored count was the first rule for counts, and five further writes defeated it. `CallSweep` doubles the count until the fault no longer occurs, and tries all below.

- **A checkpoint that was written in `TMPDIR`, never synced and renamed into the data directory survived 138 power losses.** The model saw no write outside that
  directory, and took the arriving file for durable. Modelling all of `TMPDIR` would tear the libraries that a JVM unpacks there, and so accuse correct targets.
  `OutsideFiles` keeps one number for each file, its size at the first write after its last sync. The rename logs the rest as an append, and can itself be lost.
- **Stores to a mapping that `mprotect` had made writable always survived.** Comparing every shared mapping of a writable descriptor would read all of bbolt's
  and LMDB's files at each sync. `mprotect` with `PROT_WRITE` is now traced instead, and reads the mappings only on a disk that has had a read-only shared one.
- **Badger lost a commit after a kill and a power loss.** The kill fell between an `O_DSYNC` write and its sync. The restarted process read that record from the page cache
  and appended the next one, whose sync covers only its own pages. The power loss then tore the first record, and the recovery truncated the log there. Linux cannot do this: the write calls
  `generic_write_sync` for whatever it has written, and waits uninterruptibly (from knowledge of the kernel, not from an experiment). A kill now completes such a sync. A separate `fsync` can still be lost, since the kill could have preceded it.
- **MariaDB did not start after a kill and a power loss during its recovery**, with "Aria recovery failed". Page 1 of `mysql/global_priv.MAD` had two new sectors and its old
  checksum. That is MariaDB's weakness, since Aria has no doublewrite buffer, but isofarm had caused the write: its `--init-file` ran `GRANT` at every start. Only the first start now
  changes the account, and `FLUSH TABLES` leaves nothing to redo.
- **`chmod` was never undone.** It is now an entry of the journal, which `fsync` commits and `fdatasync` does not.

## Real failures

- **Badger 2.2007.2 loses all compacted data if the new table cannot be created** (`fill-disk`, one commit, one compaction). `compactBuildTables` has
  `defer inflightBuilders.Done(err)`, whose argument is evaluated before the table is built. The compaction then logs "del 1 tables, add 0 tables".
- **SQLite in WAL mode with `synchronous = FULL` shows a commit that a power loss then removes.** Its sync failed, so it was not acknowledged. The next process recovers it from the
  page cache without a sync, and serves it. That is a `vanished-write` under real-time models only.
- **The log store that was meant to be correct wrote a record to a client's socket.** It closes a segment before it opens the next, and kept the old descriptor after `ENOSPC`.
  The tests' copy exits there.

## Badger without directory syncs is harmless on ext4 and XFS

Badger 2.2007.2 syncs a directory in the places below, which were read from its source. In each, a sync of a file commits the same journal entry before anything depends on it.

| place | what makes the name durable without that call |
| --- | --- |
| a new value log (`createVlogFile`) | With `SyncWrites` it has `O_DSYNC`, so its first write allocates a block and commits the journal, with the creation. |
| a new table of a flush or a compaction | The same. The manifest's `fsync`, which first refers to the table, follows. |
| the rewritten manifest's rename | `addChanges` ends with an `fsync` of the renamed file. After the rewrite at the first open, the next change does. |
| the key registry's rename | Without encryption it holds no key. |
| the deletion of unreferenced tables at an open, and the lock file at a close | A table that returns is still unreferenced, and the next open deletes it. |

The shim does not use the stream writer. 623 power losses gave no sighting. The defect matters only on a file system that reorders metadata.

## Results

[journal/measurements/faults.md](measurements/faults.md#disk-faults-in-the-sandbox) has the figures.

Only 6 of 34 power losses that awaited a rename or a deletion reached one on the native engine, which has no tasks. With the main load and sleeps running until the kill, 16 of 35 did. The engine's
bug `disk-5` had been missed in two runs and a campaign before that change, and showed in one of three runs after it, which is too few to prove the gain.

In a few stack samples of sandboxed PostgreSQL, SQLite, RocksDB and MariaDB, the model was in 2 of 48. The restarts of those servers bound the rate of faults.

## Deleting the native power loss

It would take the package `target.disk` without its holds (about 700 lines, and 200 of tests), the deferred refusal of `msync`, and `hasUncountedWrites`. `power-loss` would join the faults that need
the sandbox. Plain runs of a campaign with disk faults would no longer pay for the interception, which costs RocksDB about half of its statement rate, and known-24 would be closed.

The cost is that platforms without user namespaces, and targets that the sandbox cannot run, such as those that need io_uring or several cores, would lose the fault. Stored native cases would have to be
replayed in the sandbox, where a plain `power-loss` step also drops deletions.

## Later changes

[sandbox-real-machine](sandbox-real-machine.md) and [bug-disk-model-gaps](bug-disk-model-gaps.md) cover extended attributes, reboots, and files that enter or leave the data directory.
