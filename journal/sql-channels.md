# SQL sessions without threads

## Problem

A JDBC call blocks, so each session had a thread and each statement cost two hand-offs. Session threads took 17% of a core
that fuzzed PostgreSQL. The goal was 1.5 times the statement rate of version 0.1.

## Options

| option | result |
| --- | --- |
| the driver connects and authenticates; the session then takes over its socket and speaks the text protocol | chosen. The two codecs have under 100 lines each, and a raced statement leaves on the caller's thread |
| JDBC calls on the executor's thread | not built: a blocked call cannot be left, and any write can block |
| own handshakes too | not built: attached servers need SCRAM and `caching_sha2_password` |
| prepared statements | not built: one statement in 60 is a `VACUUM`, which we expect to invalidate every session's plans |
| pipelining | not built: statements behind a blocked one would run when it wakes, out of schedule |

H2 keeps its threads, because its protocol is binary and private.

## Result: the goal is missed

`benchmarks/run sql-speed postgresql --duration 30s`, statements a second in seconds 60 to 120, on three cores with the
variants in rotated order:

| | core A | core B | core C | ratio |
| --- | ---: | ---: | ---: | ---: |
| version 0.1 | 4,510 | 4,580 | 4,560 | |
| now, default | 3,540 | 3,940 | 3,780 | 0.82 |
| now, without access paths, pause points, mixed levels and read-only transactions | 4,610 | 4,820 | 4,450 | 1.02 |

The last row still has statement variants, larger build-ups, disconnects and the exact check, so the channel's own gain
was not isolated. We had expected more: much of the session threads' time was socket calls, which remain. The server now takes
60% of the core, the JIT compiler 12% in the second minute, and the executor's thread 15%, so a free client could not
reach the goal on this workload.

One 80 s run each, with the client compiler only: 3,360 by default, 3,640 without `VACUUM`, 3,910 without access paths, and
4,420 without the four features above.

These changes followed a profile, and their single gains are within the noise of our measurements:

- A connection costs about 15 ms, and disconnects occurred every 800 statements. A fifth of PostgreSQL's runs now have them.
- A parallel scan costs 6 ms. Only join variants now start one.
- Probes took 13% to 20% on PostgreSQL and 55% on MySQL. `WaitCache` answers while no holder has ended and no waiter has replied.

MySQL ran at 2,230 and 1,450 statements a second against 1,900 and 2,070, and H2 at 1,290 against 2,170 (one run).

## A second pass

`sql-speed` ran the slot's loop without the worker's JVM options, so the figures now come from `one-core --campaign`.
Cores of one host differed by 25%, more than any change, so variants alternated every 150 statements within one run.

| change | PostgreSQL, µs a statement in two runs | H2 |
| --- | --- | --- |
| before | 200, 246 | 362 |
| a yield counts as slow above 2 ms instead of 0.7, and follows a reply that may wake a waiter | 200, 239 | 293-316 |
| and PostgreSQL's `BEGIN` travels with the next statement, as its JDBC driver does it | 193, 227 | |
| a sleep of 30 to 300 µs before each probe | 15-33% slower; rejected | |

Larger `malloc` thresholds, eager symbol binding and `synchronous_commit=off` together showed no gain. Probes that find a
statement still running take 8% of PostgreSQL's time, `VACUUM` and connections 3-4% each.

H2's probe joined `INFORMATION_SCHEMA.SESSIONS` with itself, which computes the table once for each row. One scan took it from
1,450 to about 640 µs. Its joined read through a range scanned the whole table (2,300 µs), and now repeats the key.

With these changes, three campaigns beside version 0.1 on a machine with a load of 100 gave 3,660, 2,630 and 3,220 statements a
second against 3,360, 3,250 and 3,600. PostgreSQL therefore remains at about 0.95 times version 0.1.
