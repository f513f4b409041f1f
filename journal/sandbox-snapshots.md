# Snapshots of sandboxed instances

## Problem

Every exact replay started the target again, and a case needs 42 to 115 of them. To save starts, reductions ran on used instances, where a
periodic timer has another phase, so their results were not exact. A prototype restored an instance in 9 to 13 ms, but emulated no process
groups and failed on descriptors of deleted files.

## Decisions

**What a seed fixes.** With one start for all seeds, a bug that needs one kind of start (a first leader, a random hash seed) could be reported
as absent from a rebuilt target. With one start for each seed, no snapshot is used twice. So the high 7 bits of the seed choose the start, and the
whole seed applies once the nodes are ready. Fuzzing changes the start every 4,096 seeds, a reduction keeps that of its case, and trials that give a rate
or show absence rotate through eight.

**No client in the snapshot.** The prototype also saved the client's Java objects. A JDBC connection reaches loggers, timers and cleaners that the
whole JVM shares, and resetting those would corrupt other instances. So every start, real or not, connects, commits its probes, disconnects, and
connects again after the point of the snapshot. It also makes each run's `Deployment` a new object, so a late `close` cannot reach the next run.

**Java state in place.** A hand-written copy of 60 classes would silently miss each new field, and lambdas cannot be cloned. `HeapImage` resets the
fields of everything that is reachable in the sandbox's own packages.

**Files by change time.** A restore reads the status of every entry, and compares only files that have a new change time or have been mapped.
Recreated files get other inode numbers, so guests now see numbers in the order of first use, and `st_blocks` follows the size.

**Emulated parents.** A fork of a template cannot become the child of another restored process. The supervisor therefore answers `wait4`, `waitid`,
`getppid`, `getpgid` and signals to groups, and writes the `siginfo` of `SIGCHLD`. Templates are forked twice, so that no guest sees them as children.

**Refuse, and start for real.** Zombies, vforks, System V semaphores, and new names or layers in an overlay are detected, and cause a real start.
Undoing a change below a mounted overlay is undefined in the kernel.

**Verification.** The first snapshot of a target runs a probe twice, on the saved processes and on a restored copy: commits on each node, a sleep, and a
restart. Different traces end the use of snapshots.

## What the tests found

- `/proc/self/maps` differs after a fork, because the kernel no longer merges a grown heap with its inherited part. `grep` reads it. The supervisor
  now serves a merged copy.
- A JVM locks its performance data and closes the descriptor, so only the mapping holds the lock. It is found by trying `flock`.
- The content of a deleted file was restored, but not its modification time.

Each of the conformance programs was saved at six moments and restored three times. All were equal to real starts, except eleven that were refused
at some moment.

## Results

`benchmarks/run snapshots CAMPAIGN` runs each seed on a restored instance and on a real start, alternately, and compares the trace hashes.
[docs/sandbox-platforms.md](../docs/sandbox-platforms.md#measurements) has the current figures.
