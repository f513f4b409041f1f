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
