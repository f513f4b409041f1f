# Snapshots of sandboxed instances

## Problem

Every exact replay started the target again, and a case needs 42 to 115 of them. To save starts, reductions ran on used instances, where a
periodic timer has another phase, so their results were not exact. A prototype restored an instance in 9 to 13 ms, but emulated no process
groups and failed on descriptors of deleted files.

## Decisions

**What a seed fixes.** With one start for all seeds, a bug that needs one kind of start (a first leader, a random hash seed) could be reported
as absent from a rebuilt target. With one start for each seed, no snapshot is used twice. So the high 7 bits of the seed choose the start, and the
whole seed applies once the nodes are ready. Fuzzing [draws from eight starts](bug-sandboxed-runs-share-one-start.md), a reduction keeps that of its case, and trials that give a rate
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
Undoing a change below a mounted overlay is undefined in the kernel. Three things are neither restored nor detected, except by the comparison of traces: options that
`getsockopt` reads from a socket of the snapshot, the mask of its signalfds, and extended attributes.

**Verification.** The first snapshot of a target runs a probe twice, on the saved processes and on a restored copy: commits on each node, a sleep, and a
restart. Different traces end the use of snapshots. So does a replay whose trace on a restored instance differs from that of two real starts of its label.

**Sightings need a real start.** An independent model tester got exit code 1 from a correct C server in two ways: a `flock` through a duplicated descriptor
outlived a kill, because the template shared the description, and `mremap` reached bytes of a memfd beyond the saved mapping. The probe did neither, and a finding
that no label reproduces still fails a campaign. Both are now refused. Since there will be other such states, the first sighting of each kind on a snapshot is replayed
on a real start before it is offered. If that passes, the seed is repeated on a real start, and the second such case ends the use of snapshots.

## What the tests found

- `/proc/self/maps` differs after a fork, because the kernel no longer merges a grown heap with its inherited part. `grep` reads it. The supervisor
  now serves a merged copy.
- A JVM locks its performance data and closes the descriptor, so only the mapping holds the lock. It is found by trying `flock`.
- The content of a deleted file was restored, but not its modification time.

Each of the conformance programs was saved at six moments and restored three times. All were equal to real starts, except eleven that were refused
at some moment.

## Results

`benchmarks/run snapshots CAMPAIGN` runs each seed on a restored instance and on a real start, alternately, and compares the trace hashes.
[journal/measurements/sandbox.md](measurements/sandbox.md) has the current figures. The phases of a restore, in ms, as means of 200 on a machine at twice its capacity:

| target | files | Java state | forks | shared memory and descriptors | threads | connecting again | kill afterwards |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| the stand-in, three JVMs | 0.6 | 1.4 | 9.9 | 1.9 | 9.3 | 13.3 | 12.8 |
| etcd with its shims, six processes | 0.7 | 1.5 | 17.7 | 2.7 | 12.8 | 13.9 | 20.1 |
| PostgreSQL | 4.0 | 0.6 | 11.3 | 5.6 | 0 | 22.3 | 7.8 |
| MariaDB | 3.6 | 0.3 | 4.3 | 1.5 | 1.3 | 3.7 | 5.6 |

Forks, kills and much of the connection are the kernel's copies of page tables and pages. Only a restore in place would avoid them, and a kill destroys that place.

## What was not built

One campaign on `replicated` with all bugs (90 s and a drain of 40 s on 4 busy cores) logged the time of each start and step:

| | count | seconds |
| --- | ---: | ---: |
| restores | 1,983 | 78 |
| real starts that took a snapshot | 21 | 27 |
| real starts for labels and checks | 76 | 93 |
| the steps of the replays | 2,059 | 184 |
| of those, in a prefix that any earlier replay had | | 78 |

- **Snapshots of prefixes**, and branches before a commit or a fault, could save at most those 78 of 382 seconds, or 38 ms a replay, if every prefix had a snapshot
  for free. Taking one costs more than a restore, and it would need the executor's and the clients' state too.
- **Snapshots for restarts** give each incarnation the same process id and early random bytes, which can cause false anomalies, and never equal a real restart.
  The prototype saved 5 to 25% with them. Instead, runs without preemptions omit the JVM's agent: a start of three JVMs took 801 ms instead of 1,032, and a restore 49 instead of 64
  (medians of 3 or 4). A bit of the start seed records that, so a reduction that removes the last preemption keeps its execution.
- **Native data directories on tmpfs.** MariaDB maps its redo log only there, and a sync of 0.4 µs closes the windows of a group commit, so the default would test
  another database. Sandboxed data is in memory already, with modeled syncs.
