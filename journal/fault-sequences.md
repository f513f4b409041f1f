# Outages with many faults and few statements

## Problem

One core ran 0.8 outages a second on the replicated stand-in, each of about 600 steps and 1.6 faults. Six of its 15 bugs with faults had no sighting in 40 s.
A replay's time divides as follows: a `GET` 1.2 ms, a `COMMIT` 2.5 ms, a virtual second 100 ms, a probe for the leader 60 ms and a restart 250 ms.
etcd is within a factor of three of each figure.

## Options

Each bug was on alone for 40 core-seconds without the starts. A figure is the number of runs with a sighting; each has an error of about its square root.

| | ordinary outages | sequences, first version | sequences, chosen |
| --- | ---: | ---: | ---: |
| outages | 35 | 47 | 58 |
| restarts | 31 | 75 | 33 |
| `isolated-leader-reads` | 3 | 0 | 5 |
| `last-id-reused` | 5 | 7 | 6 |
| `partial-scan` | 5 | 2 | 6 |
| `retry-applied-twice` | 8 | 4 | 7 |
| `timeout-reported-aborted` | 5 | 2 | 6 |
| `received-rows-ignored` | 4 | 1 | 2 |
| `ack-by-index` | 2 | 1 | 0 |
| `unilateral-abort` | 2 | 0 | 2 |
| `late-commit-accepted` | 1 | 0 | 2 |
| `log-gap-padded` | 0 | 1 | 3 |
| `read-before-term-commit` | 0 | 1 | 3 |
| `unflushed-log-tail` | 0 | 1 | 0 |
| three further bugs | 0 | 0 | 0 |

The first version followed the prototype: two or three random transactions after each fault. It was worse than the ordinary outages. Restarts took 45% of its time,
and a state that had cost 300 ms was observed by one read, on a random node. The chosen version reads on every live node, writes up to three keys after a failover,
interrupts up to four commits, and permits restarts in only two of five sequences.

Neither kind of outage dominates, so a run mixes them. I had read the scripts of all 18 bugs, so none is held out from this design.
