# Fresh SQL instances

## Problem

Confirming a case and checking its minimality take dozens of fresh instances, so shrinking a SQL finding is mostly process
starts and stops: a fresh replay cost 350 ms on PostgreSQL and 2 s on MySQL, against 5-10 ms after a reset.

## Changes

Old and new ran alternately, three times each, on an idle machine; medians, with ranges in parentheses. Each change touches
one database and one phase, so each row is that change by itself.

| change | phase | before, ms | after, ms |
| --- | --- | --- | --- |
| PostgreSQL: drop template0 and template1 (600 of 977 files) and spare WAL segments from the template | start | 207 (180-214) | 174 (103-174) |
| the same | stop | 110 (104-110) | 82 (61-104) |
| MySQL: size unused performance_schema buffers to 0 | start | 987 (837-1,023) | 896 (863-916) |
| MySQL: SIGKILL instead of SIGTERM | stop | 1,045 | 94 |
| MariaDB: SIGKILL | stop | 78 (69-94) | 65 (56-68) |
| H2: a class data archive, written when the template is created | start | 688 | 455 |
| H2: SIGKILL | stop | 363 | 43 |

| `shrink` on 8 cores, s | before | after |
| --- | --- | --- |
| PostgreSQL | 4.6 (3.9-4.9) | 3.9 (3.9-4.0) |
| MySQL | 12.0 (11.4-12.9) | 8.9 (8.7-9.2) |
| MariaDB | 6.1 (5.3-10.3) | 4.7 (4.6-4.8) |
| H2 | 7.2 (6.2-7.5) | 5.5 (5.2-5.7) |

MySQL's start gain lies inside the old range. It stays for its memory: started alone, four times each, the server needed
0.87 s of CPU and 435 MB by default, and 0.69 s and 247 MB with the buffers sized to 0. With `--keep-data` servers get their
normal shutdown signal, because SIGKILL would lose the last second of commits.

## What did not help

- MySQL with `performance-schema-instrument=%=OFF`: 0.90 s, 431 MB. The buffers are allocated anyway.
- MySQL without the buffer pool load, the event scheduler and log writer threads, and with fewer I/O threads: 0.85 s.
- MySQL without performance_schema (0.65 s) is the floor, and the wait probe needs it.
- tmpfs for PostgreSQL's copy: 89 ms against 99 ms on disk, in one try. The cost is per file.

## The statement path

The largest gap there was MySQL's, from 57 (44-110) to 930 statements a second; see sql-mysql-deadlocks.md. On PostgreSQL,
thread CPU times over the first 100,000 statements of a process were 14.4 s in the JIT compilers, 9.5 s in the executor's
thread, with probes and checking, and about 40 microseconds a statement in the session threads. Running statements that
cannot block on the executor's thread would save part of those 40 of 310 microseconds, and would serialize raced commits,
so it was not built.

The JIT cost is a warm-up. In successive 25 s periods of one process on a loaded machine, isofarm's own CPU time per
statement was 288, 124, 86 and 78 microseconds; with `-XX:TieredStopAtLevel=1` it was 111, 87, 111 and 120. The client
compiler alone therefore wins only a SQL campaign of about a minute, and the worker's options were left as they are.
