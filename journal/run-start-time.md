# The fixed cost of `run`

## Problem

`run --duration 5s` on a correct stand-in took 12.7 s on 8 idle cores, and 22.5 s on 3 cores of a busy machine. Up to eight
JVMs started at once. The class-data archive was trained on `fuzz`, so it lacked Ratis, Jetty and TLS, and each JVM ran its
own optimizing compiler (C2).

## Options

| change | result |
| --- | --- |
| one static archive from the class lists of a short `run`, replicas without C2, and one worker for 8 cores instead of four (measured only together) | 8 cores, alternating: 12.6, 12.7 and 12.9 s became 10.0, 10.1 and 9.7 s, with 1.7 to 2.2 times the statements. The archive grew from 20 to 77 MB |
| workers without C2, 40 s on 8 cores, one bug | 3.6 against 3.0 million statements; the C2 run was being profiled |
| the same for 2 minutes | 14.2 against 15.9 million with the bug, and 16.2 against 19.2 without. First case after 3.9 against 6.3 s |
| one replica inside the `run` process | not built: earlier `--out` directories hold three replicas |

The compiler rows are single runs. C2 took 54 s of CPU time in a worker's first 40 s. It loses at 320 slot-seconds and wins
at 960, so `run` turns it off below 6 slot-minutes for each worker.

## What remains

The goal of 8 s is missed. Of 9.7 s, the replicas are started at 0.65 s, the campaign starts at 2.4 s and ends at 7.8 s, and
stopping the workers, then the replicas, takes 1.8 s.

Of the stop, 0.5 s is the worker, 1.05 s the replicas and 0.37 s the `run` process itself. SIGKILL for the replicas would
save 1 s, and was rejected: it skips the snapshot at stop, and the result would still miss the goal.

I expected the first election or one slow library to dominate the start. The election took 0.13 s, and a replica's time is
spread evenly over 8,400 classes.

## Reaching 8 s

A timeline of class loads (`-Xlog:class+load` with uptime) showed the waits that a CPU profile had not.

| change | what it removes, from that timeline on loaded cores |
| --- | --- |
| shutdown hooks interrupt the HTTP client's selector thread and the reader of standard input | a JVM waits 300 ms for threads in a system call; three processes stop in sequence |
| a replica exits once its snapshot is written | Ratis waits for its idle log thread's poll of 1 s; 0.45 s in the timeline |
| Logback is configured in code | the XML parser, about 0.25 s in each process |
| no default `SSLContext` for plain HTTP | the JDK's trust store, about 0.3 s in each client |
| `run` polls every 50 ms around the end of the duration | 0.1 s on average, computed |

The stop fell from 1.9 to 0.8 s on three loaded cores. On 8 idle cores the whole command takes 7.9, 8.0 and 8.4 s, and
version 0.1 takes 11.7, 11.9 and 12.5 s. Left: Ratis starts the JMX server (8% of a replica's start), and the signed Bouncy
Castle jar cannot be in the class-data archive (0.25 s).

## Figures before these changes


`isofarm run CAMPAIGN --duration D` on the snapshot stand-in, correct or with `--bug lost-update`, on an idle virtual machine
with 8 AMD EPYC cores. A range covers three runs; other figures are from one.

| measure | result | goal |
| --- | --- | --- |
| wall time of 5 s on the correct engine | 9.9 to 10.3 s | 8 s, missed |
| first case, from the campaign's start (10 s campaign) | 3.7 to 4.6 s | 5 s |
| the same, from the command's start | 7.1 to 7.6 s | |
| first case, from the campaign's start (2 m campaign) | 6.3 s | 5 s, missed |
| first case on 2 cores with `--start-delay 2s` (30 s campaign) | 19 to 22 s | 9 s, missed |
| statements in 2 minutes with the bug | 15.9 million, 83% of the correct engine's | 70% |
| drain after those 2 minutes | 2 s | 30 s |

On three [yardstick](../yardstick/README.md) builds with `--drift 0.04`, the farm's labeling replays hit in 377 of 413 runs (91%).
`replay --runs 100` of the same five cases on the idle machine hit in 451 of 500 (90%).
