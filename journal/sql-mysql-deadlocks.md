# MySQL's deadlock detector and quiescence

## Problem

MySQL fuzzed at 110-200 statements a second on a loaded machine, where MariaDB reached 1,600-2,800. The first guess was
the wait probe, a join over performance_schema. Timing each `Instance` call refuted it: a probe took 1.2 ms and all probes
2 s of a 20 s run, while polls that ended with no reply took 15 s, and the executor closed 27 sessions to break cycles.

The probe reported every holder of a lock. The executor treats a cycle as "an abort is imminent" and waits. But MySQL left
some of those cycles alone. The explanation that fits, and that the fix below bears out, is that its detector follows one
holder per waiter, so a cycle through a second holder of a shared lock lasts until the first holder ends.

## Options

Each was run for 60 s in two processes at once, on a machine with a load of about 110 on 32 cores: 100-operation runs at
serializable, each replayed once. "Late victim" counts replays whose first difference was a deadlock error that arrived at
once in one of the two executions and later, or never, in the other.

| probe | runs | diverged | late victim |
| --- | --- | --- | --- |
| A: name a holder only if it is the only one | 121 | 47 (39%) | 14 |
| B: name all holders until `lock_threads_waiting` equals the number of waiters, then as A | 49 | 13 (27%) | 1 |
| C: as B, but "is at least" instead of "equals" (chosen) | 90 | 22 (24%) | 1 |

A removes the stalls, but lets the executor go on before the detector's thread has run. `lock_threads_waiting` is the
number of waiters that the detector's latest pass examined, so it tells when a remaining cycle is there to stay. B
halved the throughput, presumably because the counter stays too high after a waiter leaves, until the next periodic pass.

Not built: `innodb_deadlock_detect=OFF` with the client choosing victims, as on PostgreSQL. It would be exact, but InnoDB's
own deadlock rollback would go untested, and exports and attached servers would choose other victims.

## The other databases

The same measurement, 45-60 s each under the same load, with 210-260 steps per run:

| target, level | diverged |
| --- | --- |
| PostgreSQL 18.6, serializable | 26 of 72 |
| MariaDB, repeatable read | 5 of 62 |
| MariaDB, serializable | 34 of 134; no late victim in the 75 that were classified |
| H2, serializable | 14 of 50 |

The divergences that were printed are mostly at statements that had been blocked for 8 to 70 steps, which points to several
waiters waking at once. The client cannot order those. Shrunk cases rarely have two waiters, and were confirmed at 20 of 20.

## MariaDB lists a waiter before its deadlock check

`deadlockAlwaysAbortsTheSameVictim` failed once under load: the statement that closed the cycle was recorded as blocked.
MariaDB enqueues a waiting lock, which the monitor prints as `LOCK WAIT`, and checks for a deadlock only later, in
`lock_wait`. The monitor names no holders, so a probe in between showed two waiters and no cycle.

`Innodb_row_lock_current_waits` is incremented after that check. If the monitor lists all of two or more outstanding
statements, the probe now reads the counter, and then the monitor again, since a victim stays counted until its thread runs.

With ten servers and four to eight busy loops on three cores, 4 of 20,500 replays of that schedule differed before the
change, and 0 of 30,600 after it. A third of them had the earlier waiter as the victim. MySQL (3,700 replays), PostgreSQL
(1,100) and H2 (970) never differed.

## H2 lists a victim until its rollback returns

The same test then failed on H2, and 2 of 2,750 replays differed on cores without busy loops. The victim's rollback wakes the
other waiter, which replies while the victim's session still has its `BLOCKER_ID`: H2 throws the deadlock error without
clearing it. The probe then shows one waiter and no cycle. We found no column that tells such a session from a waiter.

`VictimFilter` therefore omits, for up to 250 ms, the wait of a session that has released a lock without replying. Unlike
MariaDB's rule, this one has a timeout, because a statement that H2 restarts releases locks too. Afterwards 0 of 13,800 replays differed.
