# A cold leader and 1,000 workers

## Problem

After the leader's power loss, 400 workers had waited 6 s at the median and 10 s at worst; the goal is 3 s at 1,000. The leader peaked
at 5.4 cores, one that was short of CPU hardly admitted workers, and resident memory grew to gigabytes.

## The time until a worker tries the new leader

These were found by reading, and were not measured apart.

| cause | change |
| --- | --- |
| A worker suspects the leader only when its long poll is overdue, and the heartbeat interval of 1,000 workers was 5 s | 1.6 s, which is 625 heartbeats a second instead of 200 |
| The client slept before each attempt, by a limit that included the long poll. From the dead leader over a follower to the new leader was three sleeps | one sleep for each round of replicas, by the time since the first failure |
| Ratis sleeps for a whole election timeout before it checks for silence, so 800 ms means 0.8 to 2.4 s. On 25 machines, elections ended 1.6 and 2.3 s after the fault | 500 ms: 0.8, 0.9, 1.5 and 0.9 s. Replicas without TLS share a machine with workers, and keep 800 ms |
| A new term cancelled calls to the new leader too, and the probe of that leader took the standby connection | only calls to the former leader are cancelled, and they follow the hint |

A watchdog that starts the election earlier was rejected: the only public way to start one in Ratis skips the pre-vote.

## The leader's CPU

A follower has never run the leader's code. In a profile 50 s into a flood, the optimizing compiler still took 32% of the leader's time,
and the rest was flat. Until that compiler is done, the JVM runs profiling code, including the JDK's elliptic curves.

One new replica on 2 loaded cores served 1,000 TLS connections with one heartbeat each, and then 8,000 more heartbeats. One run each:

| TLS | compilers | core-seconds for the connections | for the 8,000 heartbeats |
| --- | --- | ---: | ---: |
| JDK | both | 16.2 | 11.4 |
| Conscrypt | both | 5.4 | 7.6 |
| Conscrypt | C1 only; chosen | 3.8 | 3.6 |
| Conscrypt, 16 server threads instead of 256 | C1 only | 3.4 | 2.7 |

C1 has no intrinsics for AES-GCM or SHA-256, so the peer port and the blob hashes use Conscrypt too. It needs its own trust manager: that
of the JDK refuses its TLS 1.3 handshakes with "Unknown authType: GENERIC". The threads stay, because uploads block them.

Then 1,000 protocol-level workers ran on 100 and 50 one-core machines, against replicas on three 8-core machines. One run each:

| | JDK TLS, both compilers | Conscrypt, C1 only, and the last row of the first table |
| --- | --- | --- |
| all started at once, to the first lease: median, worst | 5.9, 6.1 s | 2.5, 4.2 s |
| the same with one core for each replica | no machine had all its leases after 30 s | 9.7, 9.9 s |
| SIGSTOP of the leader to the first reply, twice: median | 2.3, 2.2 s | 2.3, 1.4 s |
| worst | 4.5, 4.4 s | 2.6, 2.1 s |
| a new leader's cores: peak, after 10 s, after 25 s | 5.6, 2.7, 2.1 | 4.4, 1.8, 1.8 |
| the first leader's cores after 30 s | 1.6 | 2.1 |

The last row is the cost: a warm leader is slower. It would also gain from a lower heartbeat rate, which failover forbids.

## What failed

- **A queue for handshakes** on a few threads, so that they could not starve Raft. One-core replicas admitted 1,000 workers in 38 and 40 s,
  against 35 and 35 s without it, although that build also had three times the heartbeats. The profile then showed that Jetty reads the
  first message when it opens the connection, which bypassed the queue. It was never committed.
- **Less inlining and one optimizing compiler thread** (29ed9ac0) lowered the peak from 3.3 to 2.3 cores on shared cores, but prolongs
  the time in profiling code.
- **Compiler directives** that limit the optimizing compiler to cryptography: 18.1 and 8.7 core-seconds against 19.0 and 5.2, with a
  client that chose P-384.
- **1,000 TLS clients in one process** need more CPU than the replicas. On one 8-core machine failover took 12 to 26 s for either build,
  which measured the load generator.

## Memory

The live heap was never the cause. Under the flood G1 grew the young generation to 1.4 GB, and the leader to 2.6 GB resident. With the
young generation limited to 256 MB and without Jetty's header cache for each connection, it had 560 to 660 MB. Findings of 200,000
operations still left 1.9 GB resident after 24 minutes, because decoded histories were promoted and no marking cycle started, so an idle
replica now collects every 20 s.
