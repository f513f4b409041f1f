# The interfaces between the executor and an instance

## Problem

A sandboxed instance has its own time, sockets and faults. The executor, the drivers and `doctor` read `System.nanoTime` on over a hundred
lines, opened `SocketChannel`s themselves, and reached through `RoutingDriver` to the class that owns native processes. A second executor
for the sandbox would have doubled every rule about quiescence, recovery and errors.

## Options

| option | judgement |
| --- | --- |
| A driver of its own for the sandbox, behind `Driver` | It would repeat RESP, both SQL codecs and routing, about 3,000 lines. |
| `Instance` as an interface with two classes | Everything in `Instance` (full disks, resets, logs) is common to both. Only its nodes differ. |
| Interfaces below the drivers | Chosen. |

| interface | native | sandbox |
| --- | --- | --- |
| `TargetClock` | `NativeClock`, which also knows suspensions of the host | `SandboxClock`; its waits are what runs the nodes |
| `Transport`, `ClientChannel` | a selector and its sockets | queues in the supervisor |
| `Deployment`, `FaultController`, `Links`, `NodeDisk` | `NativeDeployment` | `SandboxDeployment`, without disks so far |
| `ThreadScheduler` | priorities, affinities and `ptrace` | none so far |

Splitting `target` into five Maven modules was not needed: `ArchitectureTest` forbids the native packages to `execution`, `search` and
routing, and forbids implicit clocks and random sources to them and to the drivers.

Target time governs statements, timeouts and recoveries. Host time, through `TimeSource.SYSTEM`, governs progress reports and budgets.

The offsets of native races still come from an unseeded source, which `ThreadScheduler` now owns. Seeding them was my first plan and would
be wrong: the replays behind a label must be independent trials, and no seed can repeat the host's timing anyway.

JDBC drivers get their sockets from the transport through a socket factory. Natively the control connection keeps a plain socket,
because a channel's socket switches its blocking mode around each read with a timeout.

## Measurements

`fuzz` with 1,500 operations, seeds 1 to 3, on five examples. The release was run twice, to learn which runs repeat at all.

| target | seeds whose two runs of the release are equal | of these, equal after the change |
| --- | --- | --- |
| stand-in, SQLite | 3 each | 6 |
| PostgreSQL | 1 | 1 |
| MariaDB | 0 | one seed equals one of the release's two runs |
| H2 | 0 | |

Wall time of one `fuzz` run on one core, after the change divided by before, in three alternating pairs on a machine at four times its
capacity:

| workload | ratios |
| --- | --- |
| stand-in, single statements | 0.94, 0.98, 0.99 |
| stand-in, batches | 1.20, 0.94, 1.01 |
| PostgreSQL | 1.04, 1.03, 1.05 |
