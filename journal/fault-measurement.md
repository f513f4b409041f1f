# Measuring the fault search

This entry says nothing about the mechanisms of the reserved bugs. The search was not changed in response to them.

## The baseline

Jepsen itself was not run. `random-faults` imitates it with nine unscheduled clients, random kills, pauses and partitions,
and final reads. Each choice favors the baseline: a fault starts or ends every 500 ms on average; there is one instance
for each core; the workload has deletes, scans, rollbacks and maintenance; and it is timed until its history first contains
an anomaly, without the time to check it. It uses no pause points. The interval was not tuned.

The first version advanced its keys on every refused connection, so only its final reads found `rollback-replayed`, after
11 s. That would have flattered isofarm, and was fixed before the measurement.

## One bug on (d788a33e, 4 cores, limit 120 s)

Seconds, in three alternating runs. Two such series shared each 8-core machine.

| bug | baseline | first finding | first case |
| --- | --- | --- | --- |
| `reserved-14` | none, none, none | 8.4, 2.5, 11.5 | 19.7, 14.5, 19.8 |
| `reserved-15` | 10.7, 10.6, 10.4 | 2.7, 2.1, 1.5 | 20.7, 18.6, 20.1 |
| `reserved-16` | 44.5, 45.2, 10.9 | 6.0, 3.7, 4.9 | 30.7, 25.5, 25.1 |
| `reserved-17` | 1.1, 1.7, 1.4 | 4.3, 2.9, 6.2 | 29.3, 32.2, 23.2 |
| `reserved-18` | 2.3, 4.3, 2.3 | 44.6, 42.4, 5.1 | 86.9, none, 67.3 |
| `reserved-19` | none, none, 53.6 | none, none, none | none, none, none |
| `reserved-20` | 3.1, 8.1, 5.8 | 4.1, 11.4, 39.4 | 52.3, none, 120.2 |
| `reserved-21` | 3.8, 2.1, 1.3 | 15.6, 8.6, 3.0 | 64.2, 52.4, none |
| `reserved-22` | 15.6, 4.5, 62.0 | 19.3, 9.2, 32.4 | none, none, none |

Over the eight bugs that isofarm found, the geometric mean of baseline time over finding time is 1.0, with 120 s for a miss.
A likely cause on `replicated`, not tested: the baseline keeps nine transactions in flight at every fault and commits
200-300 a second on each core, where a campaign commits about 35. A share of unscheduled fault rounds is the next thing to try.

## All bugs on (5d0159ea, 8 cores, 3 minutes)

| engine | faults | cases | pending findings | reserved bugs published (s) |
| --- | --- | --- | --- | --- |
| `durable` | 3,885 | 10 | 58 | 14 (31), 15 (18) |
| `durable` | 4,452 | 8 | 52 | 14 (14), 15 (25), 16 (70) |
| `replicated` | 689 | 10 | 134 | 17 (162), 22 (76) |
| `replicated` | 433 | 12 | 101 | 17 (55), 20 (163) |
| `replicated` | 546 | 9 | 123 | 20 (44) |

`replicated` has 18 bugs and publishes about 10 cases in that time, so no order of work could reach 90%: replays on fresh
clusters are the limit. Of the 49 cases, 3 fail with either of two bugs, and 7 with no bug alone. Two of those 7 are flaky;
the others presumably need two bugs. The correct engines were not replayed on them, but a build with one bug was.

## False alarms

| target | build | faults | findings |
| --- | --- | --- | --- |
| `durable` | fd8eae0b to 5d0159ea, six campaigns | 90,163 kills | 0 |
| `replicated` | fd8eae0b | 4,821 kills, 840 pauses, 10,925 stalls | 0 |
| etcd 3.4.16, 3 slots for 20 minutes | fd8eae0b | 530 kills, 96 pauses, 1,131 stalls | 0 |
| MongoDB 8.3.7, 4 slots for 16 minutes | 3c6b0ae0 | 195 kills, 36 pauses, 441 stalls | 0 |
| the same, for 7 minutes | 5b00be8e | 66 kills, 13 pauses, 187 stalls | 0 |

Two earlier runs on safe MongoDB each had a finding, and were stopped:

1. **A hang after a restart, which no replay reproduced.** The log showed 19 s to connect through a proxy. On etcd the
   worker was then spending two cores on /proc/net/tcp, to find the node behind each connection. It did not recur after
   that look-up was replaced. This was isofarm's fault.
2. **Two concurrent transactions both put one key and committed.** One put the value that the key already had, which
   MongoDB treats as no write. This was the shim's fault; each put now increments a counter.

MongoDB also failed to start within a minute once, on three cores shared with another campaign and a build.

## Positive controls

| control | first finding | result |
| --- | --- | --- |
| etcd with local reads (fd8eae0b, 8 cores) | under 9 s | reduced to 2 operations; no case within 4 minutes |
| MongoDB with `w=1` (c0a3602a, 3 loaded cores) | none in 90 s | "no anomaly", although the session and real-time models failed |
| the same (5d0159ea) | 137 s | `lost-commit`, reduced to 3 operations; no case within 11 minutes |

The baseline's histories had an anomaly after 12 s and 14 s, in one run each. The miss led to d8f31f50, whose reads prove
lost commits on every node. `ReplicatedExamplesIT` triggers both controls with scripted faults, because a campaign is too
slow for the test suite.
