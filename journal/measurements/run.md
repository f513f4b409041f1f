# Performance of `run` and `fuzz`

Whole commands on the correct snapshot stand-in, with the method of [One core](one-core.md): the median and the range of three runs.

| measure | version 0.1 | now | goal |
| --- | --- | --- | --- |
| `run --duration 5s` on 8 cores, wall time | 11.9 s (11.7-12.5) | 8.0 s (7.9-8.4) | 8 s |
| the same, million statements | 0.23 (0.19-0.24) | 0.84 (0.63-0.92) | |
| `run --duration 100s` on one core, million statements | 0.67 (0.60-0.78) | 3.5 (2.6-3.5) | 4 times |
| `fuzz --operations 500000` on one core | 50.3 s (47.2-51.5) | 18.4 s (15.0-18.5) | 4 times, missed |

The 3 s beyond the duration are mostly JVM starts. On one core, `run` reaches 45% of a warm worker's rate: its three
replicas take about 0.3 cores, and a short campaign runs without the optimizing compiler.
