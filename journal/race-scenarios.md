# Race scenarios, and the time that they get

[preemption-search.md](preemption-search.md) has the first design. The figures here are for the [native engine](yardstick-native-engine.md) with its ten tuning
bugs that need no fault, on four cores of a loaded machine, in single campaigns of 2 minutes.

## The problem

That design gave 3 groups. Of the 480 core-seconds, its 8 sandboxed runs had about 20, and triage had 240. One reduction took 3 to 15 s, because a
slice of the ordinary rounds has hundreds of steps and many preemptions. Slices of native sightings took 60 s, and none of them failed.

## Decisions

| change | why | own gain |
| --- | --- | --- |
| Scenarios: a preload, two transactions and a final read on new keys | The scenario is the slice, of 15 to 50 steps. | 7 groups; a slice takes 50 ms and a reduction 1 s |
| Warm-ups before a slice: 1 to 16 fillers, or as many as a probe replay needs to reach a background location | Earlier scenarios matter only through the phase of the background work. | not measured alone |
| A point's probability is its share of the weight of a whole transaction | With a rate for each statement, `BEGIN` got 30 preemptions for each one in `COMMIT`. | not measured alone |
| Only the innermost critical section is cheap | The engine holds a lock of the session in every statement, so `BEGIN` still got 12 times as many. | not measured alone |
| Blind appends and locking reads in updates of one key | Validation of a plain read hid two lost updates. With the next row: | `race-8` in 5 of 13 runs instead of 0 |
| Time ends a run, and not its operations | Runs with plain accesses or fillers are ten times slower, and took 90% of the time. | 100 preemptions a second instead of 33 |
| A sleep in 30% of the plain suspensions | It costs little unless fillers precede it. | a race with a timer in 6 of 6 runs instead of 3 |
| Scenario runs have a triage queue of their own | Native sightings took the time that scenarios had earned. | with the next row, 10 groups |
| The share counts the runs in progress | A native run that was planned for 10 s kept its slot for 50 s of triage. Shares by planned time gave 5 groups. | |
| No wide scans in scenarios | One lost table gave 30 sightings with proofs across scenarios, which took 60 s. | |
| A statement's race with background work has a key of its own | Two bugs with windows in one function had one group. | one more bug with a case |

## Later changes to the choice of points

Each figure is from 1 to 3 core-minutes of scenario runs with one bug on.

| change | own gain |
| --- | --- |
| A plain access is preferred if its own word races, and most if the thread has just read it. A racing site is mostly the copy of a string. | `race-7` in 3 of 15 runs, instead of 0 of 26 |
| Scenarios with a long sleep across an open conflict, without a preemption | `background-6` in 7 of 15 runs, instead of 2 of 13 |
| A second preemption is mostly armed in a commit | 40% of them fall there, instead of 10% |
| It prefers memory that the first thread has touched, and few other transactions | too few samples to tell; blocks of 256 bytes gave nothing |
| Probabilities are conditional on no earlier selection, and totals fall slowly | late points of a commit got 2 to 3 times as many |

`race-5` needs two preemptions in windows of two or three points each. It was not sighted in 70,000 preemptions during this tuning.

A fresh instance for each scenario was not built. The selector learns within a run, a store needs minutes of virtual time to reach its deeper
compactions, and slow starts would have dominated.

## Results

The [measurements](measurements/search.md#races) have the figures. In two campaigns on four loaded cores, each case was replayed with each bug alone: 9 and 8 of the
10 bugs had a case. Of their 30 cases with a preemption, 25 had the faulty function in the stack, and 16 were named after it.

| miss | stage | cause |
| --- | --- | --- |
| `race-5` | never generated | Two narrow windows on one key; estimated at one in 30,000 scenarios. |
| `race-7`, in 2 of 9 campaigns | not determined | Only 30% of the runs have plain accesses. |
| `background-1` and `background-7` with a memtable of 1 MB, in 75 s | not determined | A run has about four flushes. The larger fillers that some runs now have were not measured. |
| `threaded-unlocked-scan` | never generated | Its window is inside the JDK, which has no sites. |
| H2's two races in `TransactionStore` | not determined | Scenario runs sighted each after about 20 core-seconds. |
| SQLite's WAL reset, in 3 core-minutes | never sighted | Only 4 of 6,239 preemptions were at a plain access of the library. |
| PostgreSQL 14.3's index build, in 3 core-minutes | never sighted | Unknown. |

One race still has several groups: 11 to 16 for those 9 bugs, and up to seven for `background-3`. Trying four points outside a call, instead of the nearest one,
renamed 2 of 16 cases, and was dropped.

Three of the PostgreSQL campaigns also had a case in `exec_simple_query` or `ExecSort`. Those were not examined. No case was replayed on a fixed release.
