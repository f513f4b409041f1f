# JVM options of the stand-in

## Problem

Confirming one case takes at least 20 process starts, and fuzzing instances live for seconds. The aim was a
60 ms start and about 50 MB. The first guess (serial collector, C1 only) started in 135-146 ms on one core.

`-Xlog:class+load` showed that the first application class loaded at 49 ms, and that the JVM spent about 20 ms
of that building the module graph. JDK 17 maps the archived module graph only under G1. Opening the selector
and socket took another 20 ms or so, partly for lambdas inside the JDK, which application code cannot avoid.

## Trials

`benchmarks/run standin --jvm-option=...`, each variant pinned to its own core, at the same time. The machine
was shared, so compare within a batch only. Throughput is the serializable engine's share of ping-pong.

| batch | options | median start, ms | throughput | resident, MiB |
| --- | --- | --- | --- | --- |
| 100,000 statements | serial, C1 | 137 | 0.82-0.86 | 41 |
| | serial, C1, `CompileThresholdScaling=10` | 110 | 0.76-0.80 | 41 |
| | G1, C1, scaling 10 | 96 | 0.76-0.80 | 43-46 |
| | serial, C1 and C2 | 293 (core shared with another trial) | 0.49-0.55 | 82-85 |
| 60,000 statements | serial, C1 | 135 | 0.83-0.89 | 41 |
| | **G1, C1** | 111 | 0.81-0.88 | 42-46 |
| | G1, C1, scaling 3 | 122 | 0.65-0.76 | 42-46 |
| | G1, C1, scaling 10 | 110 | 0.73-0.78 | 43-46 |

Turning off bytecode verification or container support changed the start by 2 ms or less. Delayed compilation
saves start time because the compiler competes for the one core, but the warm-up loses more than that.

G1 had a cost that short runs hid. Peak resident MiB after 50,000, 500,000 and 1 million pipelined
transactions with deletes on 1,000 skewed keys:

| options | snapshot | serializable | locking |
| --- | --- | --- | --- |
| serial | 40, 40, 40 | 41, 43, 45 | |
| G1 | 70, 74, 75 | 78, 83, 84 | 55, 55, 59 |
| **G1, `GCTimeRatio=1`** | 53, 54, 55 | 49, 54, 55 | 52, 52, 53 |
| the same with `-Xms8m` | 53, 54, 54 | 57, 62, 62 | |

## Decision

G1 with one thread of each kind, `GCTimeRatio=1` and C1: about 24 ms less per start for 10 to 15 MiB more
under sustained load. The 60 ms aim is missed: a process that only prints `--list-bugs` took 54 ms in a batch
where the server took 92.

An application class-data archive gained 34 ms (145 to 111, serial collector). It was not adopted at first: the archive
is tied to one JDK build and to the jar's path and modification time, so every worker would have to generate
and invalidate it. The build now creates one; see [one-core.md](one-core.md).

## Speed on version 0.1

Hardware: AMD EPYC, 32 vCPUs, shared with other load; OpenJDK 17.

```sh
taskset -c 20 benchmarks/run standin
```

The client and the server share one core. Each round starts a fresh instance of each server and sends it
150,000 statements one at a time, warm-up included. The ping-pong server is a JVM that answers `+OK` on one
blocking socket without parsing. Ranges are over three rounds.

| server | statements per second | share of ping-pong in the same round | peak resident, MiB |
| --- | --- | --- | --- |
| ping-pong | 42,400-45,000 | 1 | 46 |
| `snapshot` | 35,100-40,800 | 0.78-0.94 | 42-43 |
| `serializable` | 34,800-38,300 | 0.78-0.90 | 43 |
| `locking` | 36,100-39,600 | 0.80-0.91 | 42 |

From process start to the first reply takes 107 ms on one core (median of 21; 102 to 156 ms).
