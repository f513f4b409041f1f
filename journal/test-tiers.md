# Test tiers and the parallel runner

## Problem

The full test command took 1,883 s on 32 cores, and there was nothing quicker. Most cores idled. Maven starts a module only when its
dependencies have passed their tests, the longest chain has twelve modules, and nearly all integration tests were in `cli`, at its end.
With `-DskipITs` and eight threads, the reactor had only reached `execution`, the seventh module of that chain, after 8 minutes.

## Options

| option | result |
| --- | --- |
| move the integration tests to a last module | done, as `system-tests`. By itself it gains little: the unit tests still form a chain, and the last module waits for all of it |
| a second Maven pass with only `surefire:test` | not built. The reactor orders that pass too, and Maven 3.8 resolves no module that the same session has not compiled, so it needs `install` |
| one Surefire execution with `dependenciesToScan` | not built. All tests would share one class path, one working directory and one `junit-platform.properties` |
| Maven 4's concurrent builder | not tried: users have Maven 3 |
| build once, then one JUnit console process for each class, from a pool | chosen: `scripts/test` |

`mvn verify` still works, for IDEs and single modules.

## Each change's gain

All runs shared the 32 cores with other builds, so the times are upper bounds. Each is a single run.

| change | before | after |
| --- | --- | --- |
| the pool, with lint beside it in another build directory | 1,883 s | 561 s, with 198 CPU minutes |
| the three class archives are created in parallel | 57 s | 25 s |

Slow methods get their own process and start first, by `scripts/testing/durations.tsv`. The remaining job of a class *excludes* the
listed methods instead of naming the others, so a stale list can cost time but cannot omit a test.

The first quick tier took 311 s and 119 CPU minutes, although it has only unit tests and ten smoke tests. The guess was that a few
simulations dominated. In fact the optimizing compiler and G1's threads did, in 300 short-lived JVMs. Seconds of CPU time, with wall time in parentheses:

| class | default | serial collector | and less inlining | serial collector, C1 only |
| --- | --- | --- | --- | --- |
| `ActionFormatTest` | 8 (3) | 7 (4) | 5 (3) | 4 (3) |
| `ArchitectureTest` | 78 (15) | 59 (15) | 25 (12) | 17 (16) |
| `ChangedCampaignTest` | 167 (72) | 145 (71) | 81 (83) | 95 (118) |
| `CoordinatorApiTest` | 84 (52) | 76 (52) | 54 (48) | 42 (47) |
| `OracleTest` | 191 (52) | 159 (48) | 66 (54) | 134 (134) |
| `ShrinkerTest` | 135 (31) | 119 (28) | 42 (29) | 50 (46) |

Less inlining, with the launcher's values, saves 40 to 70% at the same wall time. C1 alone makes the simulations up to 2.6 times slower.

With those options and the recorded durations, the full command took 594 s and 175 CPU minutes for 3,979 tests, beside other load of about 70.
The quick tier took 228 s and 78 CPU minutes on an idle machine, from a fresh clone, and so misses its goal of 180 s. Its CPU time alone needs 146 s
of 32 cores, so a better order cannot reach the goal: the oracles and simulations must become cheaper, or leave that tier.

A review found that the runner passed a class in which a test failed and a later one called `System.exit(0)`. That now fails the job.

Dumping the largest class archive takes 18 s. Omitting Bouncy Castle's signed classes saved 3 s and the lambda forms 1 s, which did not
justify a filter. The quick tier skips the archives.

## Ports

On another machine, two tests of one parallel run failed because their Python servers exited at the start, one of them in `bind`. A port that the
system has assigned is free again until the server binds it, and 32 cores of tests open tens of thousands of sockets meanwhile.

| option | judgement |
| --- | --- |
| keep the port bound, without listening, until the server has bound it | fails a server without `SO_REUSEADDR` |
| choose ports below the ephemeral range | collides with the machine's own services |
| repeat failed tests | hides real faults |
| a network namespace for each test JVM | chosen; it needs `CAP_SYS_ADMIN`, and costs no measurable time |

This isolates the tests only. The product's own exposure in native runs remains [targets-2](bug-targets-2.md).
