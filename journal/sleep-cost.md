# Bounding a virtual sleep by what it really costs

## The problem

On 400 cores a correct engine exited 3, because one run with a time limit of 33 s took 441 s. Half of that engine's slot time went to runs of over a minute.
The thread dumps showed one sandboxed sleep. Reading the code gave four holes:

1. The budget counted events, at an assumed 10 µs each. A target that computes at each wake-up costs a thousand times that.
2. The sleeps of race runs had no limit at all. Their budget counted hits, and a polling loop offers few.
3. The limit applied to the *next* sleep after a reservation. An outage's wait in between used it up, and left the long sleep unbounded. A reservation of 0 ms
   could instead shorten the wait of a write audit.
4. No sleep looked at its run's time limit or its task, or reported progress.

## Options

| option | judgement |
|---|---|
| End a sleep at the run's time limit, and nothing else | No overrun, but an expensive target still spends each run in one sleep, and commits nothing after it. Kept as the outer bound. |
| Limit the wall time of a sleep | On a busy machine an ordinary sleep would end at another moment, so one seed would no longer give one run. |
| Send the measured cost of an event to the coordinator, and back as a run parameter | Seeds stay exact. But every slot's first run is unprotected, so is `fuzz`, and a collector's cost grows with the data within one run. |
| Count instructions | Virtual machines often lack the counters. |
| Limit the guests' user CPU time, with a wide margin | Chosen. Load hardly changes it, and it is exactly what the events miss. |

## The design

`SandboxSleeper` executes every sandboxed sleep. The source says whether one is optional: those of the workload are, and those of a replay or a write audit are not.
An optional sleep ends at the first of these:

- its run's end, polled every 20 ms;
- a million events, or when the run's sleeps have 500,000 events plus four times those of all other steps. This bound is deterministic;
- when the run's sleeps have used 3 s of CPU time plus 20 µs for each event of the run. An ordinary target never gets there.

During an outage, only the first applies until `statement_timeout`, so that an expensive cluster still fails over.
The step records the time that passed, rounded up to a millisecond, and the run sleeps to that instant. The supervisor's loop is the same whether a wait is split or not, so the replay has the same trace hash.

My first version summed only `utime`, and lost the time of a helper process that exits at each wake-up. It now includes reaped children.

## Measurements

`fuzz` of 20,000 operations, with two seeds. The eight runs shared a busy machine, so only the ratios count. The ticker computes for a few milliseconds, five times a second.

| target | 4024f1f8 | now | longest sleep |
|---|---|---|---|
| a C++ store | 8 s, 8 s | 5 s, 5 s | 25 h in both, with equal trace hashes |
| the same with the ticker | 61 s, 39 s | 9 s, 9 s | 90 min before, 12 min now |

The difference in the first row is probably the order in which the runs started. A correct polling target with a deadline in 85 s exited 3 before, and now exits 0 after 60 s.

## Costs and what is left

- A target that computes heavily reaches shorter timers than before, and its seeds no longer fix the length of a sleep.
- Waits that belong to a proof or a statement are not shortened: a write audit, `quiesce`, and a blocked statement's timeout. Each is at most a few `statement_timeout`s of virtual time.
- Time in the kernel is not counted, so only the run's time limit bounds a target that copies large files at each wake-up.
- A replay's sleeps are as long as recorded, and end only by an interrupt.
