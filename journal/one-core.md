# A worker on one core

## Problem

The goal is 60% of the serial loopback rate (35% on the locking engine) and 20 million transactions an hour, with
everything included. The first benchmark ran the slot's loop inside its own warm JVM. A real worker confined to one
core reached 12 million an hour over its first minute, so `benchmarks/run one-core` now starts a real worker.

## Roofline

Two JVMs that exchange one small message over blocking sockets on one core manage 48,000-58,000 round trips a second,
depending on the host's other load: 17-21 µs, nearly all of it in the kernel. An epoll server with 20 connections and
a client that does nothing else reach 90-93% of that. At 5.5 to 6 statements a transaction, both goals mean about
32 µs a statement, which leaves about 10 µs for all Java code of both processes.

Where the core's time went on the serializable engine (`perf record` on that core, in percent):

| | first version, seconds 5-30 | first version, warm | now, warm |
| --- | --- | --- | --- |
| kernel, for the slot and the stand-in | not separated | 56 | 59 |
| the slot's Java code, checker included | 23, with its kernel time | 16 | 14 |
| the stand-in's Java code | 24, with its kernel time | 16 | 16 |
| JIT compilers of both processes | 48 | 5 | 3 |
| garbage collection | 1 | 2 | 1 |

No method has more than 1.3%. Probes add 8% to the round trips on this engine and 46% on the locking one.

## Trials of JVM options

Fifteen variants ran at once on separate cores of a 32-vCPU machine, three times for 100 s. Sustained thousands of
statements a second, after 55 s. The variants disturb each other, so differences under 10% mean nothing.

| worker | runs | verdict |
| --- | --- | --- |
| `929acaf` | 22.0, 24.5, 22.8 | |
| no `yield` ([quiescence.md](quiescence.md)), class-data archive, cheaper stop | 23.3, 26.9, 26.4 | kept; the rows below start from this |
| C1 only | 16.8, 21.4, 18.8 | rejected |
| C1, transparent huge pages | 16.4, 19.5, 21.2 | no effect |
| C1, compressed pointers | 17.9, 20.0, 19.9 | no effect on speed; kept, since a heap over 32 GB would turn them off |
| C1, runs of 150,000 operations instead of 3 s | 20.8, 22.7, 21.2 | 6-24% better than C1; kept as runs of 10 s |
| C2 with less inlining | 23.9, 25.2, 23.9 | 1-11% better from a cold start, then no better |
| C2 with thresholds 13-20 times higher | 22.6, 25.6, 25.5 | no effect |
| the same with long runs and huge pages | 24.4, 28.7, 26.6 | |

Wrong guess: the first profile suggested turning C2 off, and a single trial on a loaded machine agreed (20,800 against
15,400 from a cold start). The repeated trial did not, even from a cold start, and a campaign lasts hours.

For the stand-in, the measure was its user time over its kernel time in one seed of 150,000 operations, which other
load hardly changes. Its kernel time is 28% of the core.

| stand-in | user / kernel | verdict |
| --- | --- | --- |
| as shipped | 0.41, 0.41 | |
| C2 | 1.00 | it does not live long enough |
| more C1 inlining | 0.43 | |
| thresholds scaled by 0.3 | 0.42 | |
| serial collector | 0.41 | |
| huge pages | 0.40 | |
| 16 MB young generation | 0.36 | rejected: 1.6% of the core for 12 MB more in each instance |

## Start and stop of an instance

Medians of 15 on one core, from the start to a first commit, and from SIGTERM to the exit.

| change | start, ms | stop, ms |
| --- | --- | --- |
| before | 113 | 324 |
| **`-Xrs`** | 114 | 6 |
| **and a dynamic class-data archive** | 82 | 1 |
| a static archive instead | 80 | 1 |
| static archive, serial collector | 99 | 5 |
| static archive, interpreter only | 68 | 1 |

An orderly JVM exit waits 300 ms for a thread that is blocked in `epoll_wait`. That cost no CPU time, so no profile
showed it. The dynamic archive was preferred because a moved installation falls back to the JDK's own. Under another
JDK either kind makes a start about 50 ms slower than no archive, so the distribution archive ships without them.
The cost of finding a target's processes is in [orphan-prevention.md](orphan-prevention.md).

## Prefix checks

Checking at doubling lengths made the checker read a run about 2.2 times. Long prefixes after 30% of the planned
operations are now skipped, which makes it about 1.4 times. The gain, computed from the profile, is 2% of the core; it is
below the noise of the benchmark. A late sighting is reported at the end of its run, at most 3.3 times later than it occurred.

## Memory

Steps are stored in primitive columns, replies share strings with recent requests, transactions refer to steps by
index, and value padding stops after 12 MB a run. These went in together and were not measured apart. A
500,000-operation run (790,000 steps) holds about 97 MB, and about 172 MB while it is checked. Workers with `-Xmx256m`
completed such runs on a correct engine and with a frequent bug.

## Against the baseline

Both commits ran at the same time on separate cores, three times for 150 s, before the guarded yield came back.

| | `929acaf` | new |
| --- | --- | --- |
| serializable, sustained thousands of statements a second | 20.0, 23.7, 23.7 | 23.4, 25.6, 27.8 |
| the same without huge pages | | 22.1, 25.8, 27.1 |
| locking | 16.4, 19.0, 19.2 | 16.1, 15.7, 18.5 |
| `doctor`, seconds | 16.3, 15.4, 15.2 | 6.6, 5.5, 5.5 |
| `fuzz` of 200,000 operations, seconds | 47.9, 29.8, 33.6 | 25.4, 16.7, 15.3 |

Transactions an hour did not rise with the statements (15.4 million before, 15.2 after), because the search's workload
went from 5.5 to 6.1 statements a transaction in the same period. Huge pages gain 2% at the median, within the noise.

The worst gap among the commands was that `fuzz`, `proxy` and `doctor` left their target on another core. They now pin
themselves to their current core before they start it, as does `replay` for a long schedule.

### Alternating, on an idle machine

The figures above were taken side by side. Three alternating runs of 130 s on a machine with no other work gave these
sustained shares of the roofline:

| engine | `929acaf` | `b9e6dbf` |
| --- | --- | --- |
| serializable | 0.482, 0.486, 0.475 | 0.500, 0.459, 0.478 |
| snapshot | 0.488, 0.486, 0.475 | 0.521, 0.468, 0.479 |
| locking | 0.368, 0.369, 0.359 | 0.365, 0.320, 0.330 |

So the sustained rate has not improved on the baseline, and on the locking engine it is 10% lower. The workload differs
between the commits: it has since gained the rounds, reads and lock queues that find the rare bugs, and their cost was not
measured apart from the gains on this page. The gains that remain visible are in starts and short commands.

## What is left

The kernel's 23 µs a statement would allow about 85% of the roofline. Reaching 60% takes about 40% off the remaining time, which is
spread thinly. Sending several statements in one round trip would do it, but the protocol allows one outstanding request
for each connection and no order between connections, so only the stand-in would gain.

## Times of commands on version 0.1

```sh
benchmarks/run commands
```

Wall time with the stand-in, JVM start included. `doctor` and `fuzz` had 8 idle cores. The other rows are single runs
on the same hardware at a load average over 100, so they are upper bounds.

| command | input | seconds |
| --- | --- | --- |
| `doctor` | every feature | 5.5 (5.5-6.6) |
| `doctor` | blocking, no features | 13.4 (13.4-13.6) |
| `fuzz` | 4,000 operations | 1.9 (1.8-2.7) |
| `fuzz` | 200,000 operations | 16.7 (15.3-25.4) |
| `proxy` with `redis-cli` | 56 transactions | 4.1 |
| `proxy` with `redis-cli` | 40,016 transactions | 18.3 |
| `replay`, 1 and 10 runs | 56 transactions | 1.8, 2.6 |
| `replay`, 1 and 10 runs | 40,016 transactions | 6.3, 12.2 |

## A trivial native target

The goals are 70,000 statements a second, and 300,000 with `batch`. Nine campaigns of 50 s with one slot for each version, on an idle machine, warm-up included:

| | 45ee47d3 | 7f97921d |
| --- | --- | --- |
| plain | 7,800 to 11,400 | 9,800 to 11,400 |
| with `batch` | 45,500 to 71,100 | 43,400 to 76,400 |

Nothing was changed, and both goals are missed. The 37,000 and 130,000 that were reported for 45ee47d3 did not recur with this method. Of the worker's Java samples, prefix checks took
70 to 75%, half of that in `StepTabulator`; interning replies took 7%, and `ReplySizeCheck` 6 to 9%. Tabulating incrementally is the largest gain left to try.

### What stands in the way

`benchmarks/run one-core` gives the worker and the target a core without the coordinators. One run of 120 s each, at a load of 65 on 32 cores, sustained 28,000 statements a second, and 94,000
with `batch`. That core made 60,000 loopback round trips a second, so the goal of 70,000 is above its limit. Both goals remain missed, and nothing on this path was changed.

| share of the worker's samples with `batch`, first tier only | |
| --- | ---: |
| tabulation | 28% |
| the checks themselves | 21% |
| generation and prediction | 21% |
| recording replies | 12% |
| sending batches and decoding their replies | 7% |

No method has over 4% by itself. A long run is tabulated about 1.4 times, so incremental tabulation could save 8% at most, and a key's type depends on later steps. It was not built.
Three times the rate needs columns of integers from the generator to the checker, instead of a `Step` with strings.

In a campaign on four bugs, `HistorySlices` was not among the 90 costliest methods, and the threads that start and stop instances, which include `ProcessTree`, had 3.5% of the cores. Neither was changed.

On the correct stand-in, three alternating campaigns of 30 s on 4 loaded cores ran 1.01, 0.92 and 0.78 times the statements of 45ee47d3. Four of their 31 to 33 runs were sandboxed, which that
release lacks. The replicas and `run` take about 10 core-seconds to start, and then 0.3 cores.

## Commands on ten times the input

Single runs on one core at a load above 100, so only the ratios mean anything. The histories are those of `fuzz` on the stand-in, with 20,000 and 200,000 operations (6 and 130 MB).

| command | small, s | large, s |
| --- | ---: | ---: |
| `fuzz`, correct and with four bugs | 5.7, 6.7 | 15, 26 |
| `check`, correct and with four bugs | 3.1, 2.7 | 35, 18 |
| `export --format edn` | 4.5 | 30 |
| `replay` of a late finding | 19 | 34 |
| `shrink` of it | 21 | 19 |

None grows faster than its input. The worst is `check` of the correct history, whose scans make 800,000 accesses: 11 s and 1.4 GB on 4 less loaded cores. It infers the edges again for each model that
the survey tests, and tries up to seven guesses of an execution. On such a history, 45ee47d3 needs as much CPU time. On two cores its reading took 3.7 to 4.5 s, because `CompletableFuture`
started a thread for each chunk, and takes 3.1 s in the common pool (six alternating runs). Trying snapshots since the start first under snapshot isolation gained nothing measurable, and was removed.
