# Coordinator and replication

Real coordinator processes under protocol-level workers that sleep instead of running a target, on AMD EPYC virtual machines.

## 500 workers of 32 slots

Three replicas with TLS have 4 cores each, and a seed takes 10 s on average. In a flood, the workers upload about 180 findings of ten causes
within a few seconds, and spread 120 replays of 150 ms for each case. Real workers upload longer histories, so [a real farm](farm.md) is slower.

```sh
ISOFARM_JAVA_OPTS=-XX:TieredStopAtLevel=1 taskset -c 12-31 benchmarks/run coordinator flood --tls \
  --workers 500 --slots 32 --run-time 10s --warm-up 12s --duration 20s --repeats 0 --replica-cores 0-3:4-7:8-11
```

| scenario | measure | result | runs |
|---|---|---|---|
| `flood` | busy slots | 98.5% to 98.9% | 3 |
| | end of a task to the next lease, p99 | 0.57 to 0.74 s | 3 |
| | upload to acknowledgement, p99 | 0.42 to 0.52 s | 3 |
| | the leader's cores | 2.8 to 3.0 | 3 |
| `flood --run-time 3s` | busy slots; lease p99 | 82%; 1.5 s | 1 |
| `steady --run-time 0s`, on 2 cores | leases a second | 6,700 to 11,000; median 10,500 | 4 |
| `failover --warm-up 26s` | worst first reply after SIGSTOP, which leaves connections open as a power loss does | 1.7 s | 1 |
| | the same after SIGKILL | 1.9 s | 1 |
| `shares`: 50 pull requests, and a night of priority 50 | a new pull request has 90% of its share after, at worst | 0.6 s | 10 arrivals |
| | leases that change the slot's build | 3.4% and 3.6% | 2 |
| | the night's slots | 48.6% and 49.3% | 2 |

The goal of 20,000 leases a second on two cores is missed: JSON takes about half of the leader's time. With 1,000 workers of one slot and replicas on 2 cores,
an acknowledgement in a flood took 0.4 to 1.2 s at p99 in three runs.

## A year of nights

`benchmarks/run coordinator year --replicas 1` runs campaigns of 600 findings each, while ten bugs come and go. All 219,000 findings
were still listed at the end. The machine was busy, so the times come from starting copies of the two data directories in turn:
the median and range of five starts on 3 cores.

| | night 10 | night 365 |
|---|---|---|
| live heap after a restart | 30.7 MB | 32.5 MB |
| snapshot | 5.5 MB | 6.7 MB |
| stop, which writes a snapshot | 0.27 s (0.14 to 0.29) | 0.26 s (0.24 to 0.34) |
| restart, until the first read | 3.1 s (3.1 to 5.1) | 3.6 s (2.0 to 3.7) |
| a result and the next lease, median | 14 ms (5 to 15) | 13 ms (6 to 15) |

## Memory

Two real workers ran campaigns for 49 minutes, with findings of up to 400,000 operations. The three replicas together peaked at
3.2 GB resident. After the four campaigns with such findings they returned to 0.83, 0.95, 1.07 and 1.15 GB, which was still rising.
In 72 campaigns with small findings and one worker, the live heap (`jcmd GC.class_histogram`) showed no leak: the leader's stayed between 24 and
41 MB, and fell at the snapshot of the log.
