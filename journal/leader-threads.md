# The leader's threads

## Problem

On 1,000 real workers a flood made the median commit take 2.2 s, and the first case 24 s. Continuations of commits ran on the thread that applies
the log. They needed the dispatcher's monitor, which server threads held while they waited for the state's monitor and rebuilt the whole queue, for
7 to 35 ms each.

## Design

- Every commit's future completes on one scheduler thread. The dispatcher and the replay exchange belong to it, and have no locks.
- It decides up to 64 accumulated lease requests with one read of the state.
- A command only marks the findings that it changes. `Backlog` derives the jobs of their fingerprint keys and causes again, and keeps each class
  sorted. A batch reads only the head of each class. The state simulation compares the updated backlog with a rebuilt one.
- Heartbeats are answered from an immutable view, published at each tick and preemption.
- A slot that has just run a replay gets the next one in its open request, instead of being told to ask again.

Uploads, results and reports still read the live state under its monitor. Immutable views of all findings would need persistent collections in every
rule, and were not built.

## Measurement

The old flood benchmark showed no convoy, because its workers neither spread replays nor ended a run when told to. It now does both. Three alternating
runs, with 2 cores for each replica; the changes above and the [job classes](job-queue.md#four-classes) were measured only together.

| | before | after | before, with the optimizing compiler | after, with it |
| --- | --- | --- | --- | --- |
| a result and the next lease, median | 0.69 to 1.01 s | 0.26 to 0.34 s | 0.57 to 0.67 s | 0.52 to 0.67 s |
| the slowest probing commit | 0.9 to 1.0 s | 0.2 to 0.3 s | 0.7 to 1.3 s | 0.5 to 0.9 s |
| acknowledgement, p99 | 1.0 to 3.2 s | 0.9 to 1.5 s | 2.7 to 8.8 s | 3.1 to 4.8 s |
| first case, median | 7.4 to 9.1 s | 3.6 to 4.1 s | 9.2 to 11.5 s | 6.6 to 8.4 s |
| refusals for overload | 2,000 to 2,500 | 580 to 830 | 4,000 to 5,500 | 1,600 to 2,000 |
| the leader's cores | 1.4 to 1.6 | 1.2 to 1.3 | 1.9 to 2.0 | 1.8 to 1.9 |

The convoy is milder here than on the real farm: it lasts for the burst, so the median of the probing commits was 6 to 12 ms even before. The goal of 1 s
for acknowledgements was met in one run of three.

**Replicas keep only the first compiler.** Floods and failovers meet cold code, and the optimizing compiler then takes a quarter of the two cores.

**Failover did not improve.** The worst first reply after SIGSTOP was 2.5 to 3.2 s before, and 3.2 to 3.7 s after; p99 was 2.2 to 2.5 s and 2.2 to 3.4 s.
After SIGKILL it was 5.3 to 6.3 s before, and 4.3, 6.5 and 10.8 s after. In the last run no worker had a reply for 6.5 s. A guess, not checked: 1,000
handshakes reach the cold followers before the election, and starve it.

## Real workers

The benchmark still understates the load. On 1,000 real workers at 2ec5fd9f, in one run with a profiler, a flood saturated the leader's 2 cores: a result's commit
took 1.5 s at the median, an acknowledgement 6.5 s at p99, and first cases 11 to 16 s. The first reply after a failover took 3.2 s at the median and 7.6 s at worst.
The scheduler used 0.1 cores and the server threads 1.5.

- Offers, up to 900 a second, took the state's monitor for each fingerprint, and the thread that applies the log was blocked for 18 of 30 s. The guess that
  short reads need no view of their own was wrong on saturated cores.
- Later, 62% of the samples were in decoding and verifying whole histories of long runs. The benchmark's have 200 operations.
- Heartbeats and empty lease requests cost 0.75 cores on an idle farm, and each remote replay costs two commits.

## What failed

- On 3 cores the load generator saturated its core, and the new leader looked slower than the old. Those runs measured nothing.
- A view published only at ticks told a worker that a campaign which had just started was not fuzzing, so it would not have fuzzed offline. The worker
  simulation found this. A start now publishes a view too.
- In the first profile, the periodic search for runs to preempt took a quarter of the samples in Java code. It now ends early if no waiting job may preempt, and
  examines candidates on demand.
