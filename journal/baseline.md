# Baseline

Commit `929acaf` is the first on which `./isofarm run` did the whole job: three replicas, four workers, stand-in
processes, and confirmed 1-minimal cases for a lost update, a write skew and a read skew. Speed work is measured
against it with `benchmarks/run campaign`, whose options and output lines stay compatible.

The first run, on a 32-vCPU AMD EPYC with a load average of 70 from other builds, published a write skew after
11 s, a read skew after 13 s and a lost update after 15 s, and took 53 s in all. Two one-slot workers checked
2,000 to 3,000 transactions a second each under that load.
