# Intercepting a target's system calls

Three things were out of reach. Galera and Ignite advertise their listen address, so they worked behind the link proxies only with a preloaded
library, and Galera's state transfers bypassed the proxies unnoticed. A kill keeps the page cache, so no missing `fsync` showed. And etcd's
reply before its log write needs a kill within microseconds. Current figures are in `journal/measurements/faults.md`.

## The mechanism

| option | result |
| --- | --- |
| a preloaded library | not built: it is C, and misses Go and static programs |
| ptrace | not built: the race search attaches to threads with ptrace already, and a thread has one tracer |
| network namespaces and FUSE | not built: two mechanisms, and both need permissions that containers rarely give |
| seccomp user notification through JNA | chosen: one supervisor for links and disks |

A filter belongs to a thread and passes to all that the thread starts. `ProcessBuilder.start` may create a pooled reaper thread, which would keep the
filter, and whose `write` would fail with ENOSYS once the listener closed. The filtered thread therefore calls `posix_spawn` and ends. That cost a
`Process` subclass. A helper JVM that installs the filter and calls `execve` would add a JVM start to every restart, and was not built.

A filter cannot tell a socket from a file, so each reply of the target also waits for the supervisor. RocksDB without syncs, in statements per second on one core,
alternating runs:

| faults | run 1 | run 2 | run 3 |
| --- | ---: | ---: | ---: |
| `kill` | 15,338 | 10,865 | 12,297 |
| `power-loss` | 5,906 | 5,149 | 6,730 |
| `clock` | 10,787 | 8,695 | 9,902 |

This was not optimized: restarts take most of a fault campaign, which ran at 610 statements per second on that target.

## Links

Rewriting the port in the caller's memory would change a buffer that the caller may use again. The supervisor instead duplicates the socket with
`pidfd_getfd` and connects it to the proxy itself. The source node is then known without the look-up in /proc that shared proxies need.
`getpeername` reports the requested address, and a node that is down gives ECONNREFUSED, not a connection that is reset.

Commands that name only proxies are not intercepted, since they must keep working where seccomp or ptrace is forbidden. `doctor` starts one intercepted
instance of them, makes a node catch up, and lists every direct connection. On Galera with proxy placeholders it names `{port:ist}` and `{port:sst}`.

With real ports and no preloaded library, Galera passed every check of `doctor`. Without log flushes, on 2 cores, its lost commit was sighted within 44 s and reduced
to 4 operations, but was not labeled within 6 minutes. Hazelcast passed the bypass check and ran 27 faults on 2 cores; its lost update was not sighted in those 2 minutes.

## Power loss

| option | result |
| --- | --- |
| copy the directory while all syncs are held, and restore the copy | not built: any sync makes every file durable, so a sync of the wrong file passes |
| an undo log for each file | chosen |

The supervisor sees a call before it runs, and never its end. What makes the log sound is that the kernel may write back anything at any time: keeping a
change is always a legal outcome, so every doubtful case keeps it. Examples are a write that overlaps a sync, a truncation, `O_DIRECT`, and the limits on memory. A file that
gets one `O_DSYNC` write is not reverted at all, because a page saved for a later write could predate that call's data. `RESET` need not be durable, so it counts as a writeback.

**The first version gave false alarms on MySQL and MariaDB**, after PostgreSQL, RocksDB and etcd had passed. The undo log was right; the adapters' own options for speed,
`innodb-flush-method=nosync` and `debug-no-sync`, were still on. MySQL lost commits within 2 power losses. MariaDB passed 68, and only a second campaign ended with
an unreadable table definition. A test now commits across a power loss on each of the three servers.

With `model: strict-serializable`, MariaDB 10.11 gives a true `vanished-write` case: while the log write of a commit is held, another transaction reads its row, which the restart then lacks.

## Holds

A hold of one call lets other threads overtake it, as a pause point does. A hold of all calls is robust against a background write that would use up the one.
The search draws both. Faults were keyed by node, so a kill could not follow a hold on the same node; they are now keyed by process, disk, clock or link.

The first campaign on etcd sighted its bug and published nothing, because the coordinator's parser refused the new step fields. All tests had passed, since none
sent such a step through a file. Later campaigns on 2 cores sighted it within 26 s, and not within 30 s.

## Clocks

libfaketime 0.9.10 always creates a semaphore and shared memory in the first process; `FAKETIME_DISABLE_SHM` was a wrong guess and does not exist in it. A server that isofarm
starts as `nobody` could not open root's semaphore and exited, and each later start leaked both files. The variable that names them is now unset at the switch of user, and they are removed by name.
The library is loaded into a dynamically linked Go program without effect, so its presence in `maps` is not enough, and the ELF sections are checked too.

No bug that needs a clock step was available, so only the step itself and the absence of false alarms in 31 steps on PostgreSQL and RocksDB were checked.
