# Combined triggers

## Problem

Default campaigns missed four public storage bugs, each of which needs two things that the search did only apart.

| bug | needs | swarm parameter |
| --- | --- | --- |
| RocksDB 5.18.3, pull request 4961 | several flushes, with writes between them, inside a prepared commit | `task-series` |
| RocksDB 6.28.2, pull request 9571 | a commit that is prepared before a flush and ends inside it, then a kill | `commits-in-task` |
| SQLite 3.51.2, WAL reset | a full checkpoint, a commit inside the next one, further commits | `race-history` |
| PostgreSQL 14.3, concurrent index build | updates and pruning during the build's scans | `schema-change` |

The reducer needed no new entry: tasks, pauses, races and faults were already in its table. The outcomes are in
[the figures](measurements/search.md#public-storage-bugs).

## Commits inside a task

Runs of 20 s with the parameter and pause points forced on; one run and one reduction each:

| mechanism | sightings | reduction on one core |
| --- | --- | --- |
| task and commits sent together | 2 in 43 kills | still all 985 operations after 114 replays |
| the commits follow 0.5 ms after the task | 1 in 34 kills | 5 operations after 54 replays, but intermittent |
| a held sync stops the task | 2 in 16 kills | 5 operations after 69 replays |

The held sync is used if the campaign lists `slow-disk`, and otherwise the delayed race. A commit precedes the task, because a flush
of an empty buffer makes no sync.

## Schema changes

A rebuild waits for every open transaction, which would end long-lived transactions and build-ups in all runs. So 12% of the runs
get one such task. InnoDB's wait probes omitted metadata locks; a further query runs only while a task is outstanding.

The first MariaDB run gave a false `error-reply`, "insufficient history for index". A transaction whose snapshot is older than the
rebuild can get the handler's code 159 instead of the documented 1412. Both now count as aborts. A read skew in the same run
reduced to MariaDB's known `LOCK IN SHARE MODE` bug, without a rebuild. PostgreSQL's rewriting forms of `ALTER TABLE` are
left out, because they are documented to hide rows from older snapshots.

## What still fails

- SQLite had no sighting in 45 s of races. The JDBC adapter opened a connection for each task, which dilutes the offsets of a race.
  With the connection kept, 90 s gave none either. The standalone program widens the window with a memory map of 50 MB, and a race
  run's store is far smaller.
- PostgreSQL had none in 90 s, but that was five runs, of which on average 0.3 rebuild an index. The standalone script uses 50,000
  rows and continuous updates of one row; no run has both during a rebuild.

## Cost to other bugs

`benchmarks/run search --variants portfolio --first-seed 101`, 39 stand-in bugs, 10 campaigns each: the geometric mean of the median
statements is 1.00 times the former. Eight bugs took over 1.5 times as many, and seven under two thirds. That is noise, because a new
parameter changes every seed's statements: on 30 further seeds (`--first-seed 201`) those eight took 0.84 to 1.32 times.
Over all 40, `promotion-drops-last-key` has 2.05. The median of `process-coin-toss` is unstable, since only about half of
the processes have that bug; campaigns that end within 1,000 statements took 52 on average, against 57.
The cost of `race-history` to the yardstick's races was not measured.
