# Faults

## Campaigns

[fault-latency.md](../fault-latency.md#results) has later figures. Measured at c16b150c on an idle AMD EPYC virtual machine, with default settings and a `drain_timeout` of 60 s. The rows of `replicated` are [yardstick](../../yardstick/README.md) jobs
on 8 cores, in which a bug counts if it alone reproduces a case. The search and the grouping were developed on these bugs. The [journal](../fault-reduction.md) has the costs.

| measure | runs | result | goal |
| --- | ---: | --- | --- |
| `replicated` with all 18 bugs: bugs with a case in 3 minutes | 2 | **9 and 9**, none flaky; 10 and 11 after the drain, in 16 and 14 groups | 16 |
| its drain | 2 | **both took the whole 60 s** | 30 s |
| one of 11 bugs, for 30 s: first case | 11 | **median 36 s**, from 25 to 56 s | 10 s |
| its drain | 11 | median 18 s; two took the whole 60 s | 30 s |
| its groups for each bug | 11 | 1.3 | 1.3 |
| etcd with local reads, for 60 s on 4 cores: first case | 4 | **27, 51, 55 and 55 s**, in 3 to 5 groups | 15 s |
| its drain | 3 | **each took the whole 60 s** | 30 s |
| MongoDB with `w=1`, for 3 minutes on 4 cores: first case | 1 | **none after 450 s**; one finding was reduced and had its group | 90 s |

On 4 cores of a busy machine, `replay` of two cases of `replicated` showed their absence from the fixed build in 15 and 33 s. Each failed on 10 of 10 unfixed builds with other JVM
options. With one of four kill bugs of `durable` muted, a build with another environment exited with 0 in 20 of 20 campaigns of 25 s on 2 cores.

The sections below have one run each, on a loaded machine.

## Against random faults

Each of the 18 bugs of `replicated` was on alone, with `--election single`, for 30 s on one core and one instance. The search sighted 9, and
`benchmarks/run random-faults`, a Jepsen-style baseline, 6. On the five bugs that both sighted, the search was between 5 times sooner and 6 times later.
**The goal of 3 times sooner is missed.** The [journal](../fault-injector.md) has each time.

## Controls

| target | cores | first case |
| --- | --- | --- |
| RocksDB without its log | 3 | 35 s, witnessed |
| etcd with local reads, with `execution: native` | 4 | 87 s, witnessed |
| MongoDB with `w=1`, with `execution: native` | 4 | 438 s, witnessed |

The search gave no false alarm in 680 faults on the correct engines, 52 on etcd, 36 on MongoDB and 44 on PostgreSQL. The goal of 100,000
has been reached only by an earlier search.

## Determinism and false alarms

For the traces, `isofarm fuzz --seed 7 --operations 200` ran with `execution: sandbox`, three at a time beside a busy loop on three cores. Each run had 1 to 7 fault steps.
For the false alarms, `isofarm run` had one slot on a loaded machine. A stall counts once for each link. **The counts are below the goals of 100 runs, 1,000,000 faults on the
stand-ins and 10,000 on each database.** The [journal](../fault-verdict-check.md) explains each sighting.

| target | runs with equal `trace_hash` | fault steps | false alarms |
| --- | --- | ---: | --- |
| the stand-ins (`durable` for the traces) | 47 of 47 | 695 | 0 |
| PostgreSQL 18.6 | 47 of 47 | 857 | 0 |
| MariaDB 10.11 | 46 of 46 | 328 | 1, whose cause is fixed |
| etcd 3.4, three members | 45 of 45 | 301 | 0 |
| Badger 2.2007.2 | 46 of 46 | 1,617 | 1 group, whose cause is fixed |
| RocksDB | 46 of 46 | | |
| MySQL 9.6 | 3 of 3 | | |
| MongoDB 8, three members | 2 of 2 | | |

## Disk faults in the sandbox

These figures are from single runs of `isofarm run` with one or two slots, on a 32-core machine with a load average of 50 to 160.

| target | result |
| --- | --- |
| a log store in Python that does not sync its first commit after a checkpoint | a case after 33 s; two runs on one core had findings but no case when they ended |
| the same, without a sync of its checkpoint | a case after 55 s |
| the same, ignoring failed syncs | a case after 38 s |
| the same, without validating records | a case after 124 s |
| the same, without a directory sync after it creates a log | nothing in 692 power losses; the log's own sync persists its name |
| Badger 2.2007.2 without any directory sync | nothing in 2,355 power losses; [ext4 and XFS hide it](../sandbox-disk-model.md#badger-without-directory-syncs-is-harmless-on-ext4-and-xfs) |
| Badger 2.2007.2 with `disk-error` | a case of its own bug: a compaction that cannot create its table deletes its input |
| the [native engine](../../yardstick/native/README.md) with `disk-1`, `disk-2` or `disk-5` | a case after 35 s, 55 s and 86 s |
| the same with `disk-4`, which ext4 and XFS hide | nothing in 259 power losses |

Safe configurations gave no sighting, on one core each. **These counts are below the goal of 10,000 each.**

| target | minutes | power losses | disk errors |
| --- | ---: | ---: | ---: |
| PostgreSQL 18.6 | 13 | 535 | 417 |
| MariaDB 10.11 | 10 | 307 | 242 |
| RocksDB with synced commits | 10 | 440 | 372 |
| SQLite with `synchronous = FULL`, checked as `serializable` | 3 | 680 | 567 |
| etcd 3.4, three members | 12 | 178 | 162 |
| the stand-in `durable` | 2.5 | 173 | 126 |
| the stand-in `replicated` | 2.5 | 81 | 75 |
| the native engine | 5 | 1,865 | 1,520 |
| the log store | 2.5 | 379 | 308 |

The counts are steps. A disk error whose count of calls is not reached has no effect.

## Disks and clocks

These figures are from runs without the sandbox.
`isofarm run` on 2 cores, with one node:

| target | faults | first case |
| --- | --- | --- |
| PostgreSQL 18.6 with `fsync: "off"` | `power-loss` | 23 s for a crash in recovery, 66 s for a lost commit |
| etcd 3.4.16 | `kill`, `slow-disk` | 128 s; absent on 3.4.23. A 30-second campaign missed it |

Safe configurations gave no sighting, on one core each. **These counts are below the goal of 10,000 each.**

| target | minutes | power losses | holds |
| --- | ---: | ---: | ---: |
| PostgreSQL 18.6 | 20 | 805 | |
| RocksDB 11.8.1 with synced commits | 21 | 1,237 | |
| etcd 3.4.23, one member | 29 | 833 | 300 |
| etcd 3.4.23, three members | 15 | 247 | |

On RocksDB without syncs, `isofarm doctor` measures 0.39 to 0.55 of the statement rate with `power-loss` in place of `kill`, and 0.70 to 0.81 with `clock`
(one core, three alternating runs).
