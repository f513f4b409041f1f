# The sandbox does only what a real machine can

## Problem

An independent model tester showed nine ways in which the sandbox accused a correct store, and unmodified libmdbx was among the victims. Each was a state or an answer that
Linux cannot give. The model had been tested only with sequences that somebody had thought of, and never against a file system.

The rule is now that a doubt makes data durable or dirty. That can hide a bug in one run, but accuses nobody.

## Stores of equal bytes

After a failed writeback, a correct store repeats its stores and its `msync`, and a broken one repeats only the `msync`. A comparison of the bytes cannot tell them apart.

| option | result |
| --- | --- |
| Count every mapped page as dirty. | Simple, but the broken store passes. |
| Evict the page at once, so that the store changes it. | Linux may do that, but a store that dirties the page by rewriting one byte would be accused in every run. |
| Soft-dirty bits of `/proc/PID/pagemap`. | Exact, and needs no call in the guest. The test machine's kernel lacks `CONFIG_MEM_SOFT_DIRTY`, and a case would depend on the host. |
| Remove the write permission and catch the fault. | Exact for stores, but a `read` into the mapping would get `EFAULT`. |
| The modification time, which a write fault sets. | It is one value for the whole file, and a store after a load has no fault on a tmpfs. |
| **Clear the page table, and look for the page at the next sync.** | Works on every kernel, and finds the broken store unless it loads the page. |

## Direct reads

Tracing `pread` would add two context switches to every read, and a scheduling point to every stored case. Making the discarded data durable instead would let a store pass that ignores the
failure. So the pages are evicted once a direct read is possible. `fadvise` and `madvise` are *observed*: they stop, but take no virtual time, draw no choice and leave no trace event.

## The random test

`RandomDiskTest` draws up to 32 operations on three files, one of them an `O_TMPFILE`. It compares their results under short writes with those of the real kernel. It also checks each byte after a
power loss, with and without a failed writeback, against an oracle that knows only writes and syncs. The kernel's files check that oracle's content.

| build | batches of 50 seeds that fail, of 6 |
| --- | --- |
| 4024f1f8 | 6 |
| only the fix of sandbox-5 reverted | 1 |
| only that of sandbox-8 | 3 |
| only that of sandbox-9 | 3 |
| fixed | 0, and none with 500 seeds |

A third check was added later: after failed writebacks and a sync, what a read without the cache shows must survive a power loss. All three of its batches fail under 4024f1f8,
and with only the fix of sandbox-10 reverted.

## A comparison with ext4 and XFS

Each of the 79 rows that `PowerLossTest.completeLossLeavesOnlyWhatIsGuaranteed` then had was executed once on ext4 and on XFS, on a loop device of Linux 7.3 with default options. The image was
copied while it was mounted, and the copy was mounted. The model's complete loss was equal to ext4's state in 61 rows, to XFS's in 71, and to at least one in 73. The other six were these:

| rows | difference | decision |
| --- | --- | --- |
| 2 | The data of `sync_file_range` was on the device. | Kept. A loop device has no volatile cache. |
| 1 | After an `msync` of a hole, the model's size lies between those of XFS and ext4. | Kept. |
| 1 | An `fsync` after a second write within one tick of the clock also committed another file's rename. | Kept. The journal may commit between the first write and the rename, which this experiment cannot arrange. |
| 2 | A durable truncation or hole had lost an earlier write in the sector that it zeroed in part. | Fixed. |

The experiment needs root, and is not part of the tests. It shows one state for each row, and none of a device that reorders or tears writes.

## Stored cases

One seed with power losses gave the history of 4024f1f8 for PostgreSQL and for LMDB. For three nodes of etcd it was equal up to step 1,013. There 4024f1f8 lost a write that now survives, probably because it is in the page
at which a durable truncation ends, which is the state that the comparison above has ruled out. A case that needs such a state no longer reproduces.
