# The SQL adapter

## Problem

Four databases must look like one target-protocol server: exact quiescence, one meaning for each error, and cases that
run without isofarm. Drivers get in the way. A survey before this adapter found that pgjdbc's `commit()` returns normally
on an aborted transaction, that Connector/J labels a statement-level lock timeout 40001, and that InnoDB and H2 start a
new transaction after a server-side rollback.

## Decisions

**Text statements in auto-commit mode, with explicit BEGIN and COMMIT.** The step's `sql` is then what the server
received, and an export needs no second translation. Prepared statements would save planning, but PostgreSQL changes to a
generic plan after five executions, and the plan decides which predicate locks are taken, so a shrunk case could behave
unlike its long run. That is reasoning; prepared statements were not measured.

**ROLLBACK after every error.** It removes the per-vendor question of what an error rolled back. It also replaces a table
of connection-error codes: the connection is lost exactly if the ROLLBACK fails.

**Update-then-insert is one text without client logic**, so that it exports: a data-modifying CTE on PostgreSQL,
`ROW_COUNT() = 0` on InnoDB, `FINAL TABLE` on H2. `UPDATE; INSERT ... WHERE NOT EXISTS (the key)` was rejected on paper: at
read committed an insert that commits between the two makes both do nothing.

**H2's primary key is a hash of the key.** With `k VARCHAR PRIMARY KEY`, `doctor` failed two checks: a second insert of an
uncommitted key neither returned nor appeared in `sessions.blocker_id`. The survey had blamed `MERGE ... KEY`, and the first
attempt avoided that form, to no effect. With a `BIGINT` primary key and an ordinary index on `k`, the second insert waits
and is listed, and all checks passed.

**No deletes below serializable.** A `DELETE` of an absent row is no write. With deletes enabled, one run of each:

| target, level, checked as promised | commits | anomalies |
| --- | --- | --- |
| PostgreSQL 18.6, repeatable read | 5,178 | 16 lost updates, 7 internal |
| PostgreSQL 18.6, read committed | 5,800 | none |
| MariaDB 10.11 with `innodb_snapshot_isolation`, repeatable read | 6,181 | none |
| H2, serializable | 4,226 | none |

Without deletes the first row has none. The other three were clean in so short a run, but the argument holds for them as
well, and a false alarm costs more than the lost coverage. Making a delete a real write (upsert, then delete) would not
help PostgreSQL, whose upsert succeeds after a concurrent delete.

**A password, and `nobody` under root.** With `trust`, any local user could run `COPY ... PROGRAM` as the server's user.
MD5 is used because the password is random and every fresh instance opens new connections; SCRAM was not timed.

**MariaDB's driver for MySQL.** Connector/J is GPL-2.0; the LGPL driver ships as a replaceable jar.

## What tests found

- `replay --attach --reset` hung on a case that leaves a transaction open: the pool kept the used instance, whose lock
  blocked the next instance's TRUNCATE. An attached server now closes its previous instance.
- JDK 17's `UnixSystem.getUid()` returned 0 for uid 1234, which had no passwd entry, so that user was treated as root and
  no server started. The owner of a new file is used instead.

## Deadlocks in PostgreSQL exports

Sessions have `deadlock_timeout = '1d'`, and only the recorded
victim's statement lowers it. isolationtester then reports the same victim.

## Sightings and speed by database, on version 0.1

Each row is one minute of the default search on one core, here on a heavily loaded machine. Every history is checked
twice: as serializable, which gives the *anomalies*, and against the vendor's *promise*. Counts are of proved sightings.
The first of each name in a row is verified and stored as a finding, which `isofarm shrink` turns into a case.

| target | build | level | promise | commits | anomalies | against the promise | target failures |
| --- | --- | --- | --- | ---: | --- | --- | --- |
| postgresql | postgresql 18.6 | read-committed | read-committed | 11,449 | changed-reread 71, long-fork 9, lost-update 783, non-repeatable-read 379, phantom 136, phantom-write-skew 314, read-skew 591, write-skew 629 | none | none |
| postgresql | postgresql 18.6 | repeatable-read | snapshot-isolation | 7,582 | phantom-write-skew 317, write-skew 1062 | none | none |
| postgresql | postgresql 18.6 | serializable | serializable | 4,152 | none | none | none |
| postgresql-12.3 | postgresql 12.3 | read-committed | read-committed | 4,012 | changed-reread 6, long-fork 7, lost-update 475, non-repeatable-read 157, phantom 54, phantom-write-skew 152, read-skew 228, write-skew 355 | none | none |
| postgresql-12.3 | postgresql 12.3 | repeatable-read | snapshot-isolation | 10,739 | phantom-write-skew 564, write-skew 1299 | none | none |
| postgresql-12.3 | postgresql 12.3 | serializable | serializable | 7,414 | phantom-write-skew 2, write-skew 2 | phantom-write-skew 2, write-skew 2 | none |
| mysql | mysql 9.6.0 | read-committed | read-committed | 6,187 | changed-reread 7, long-fork 9, lost-update 483, non-repeatable-read 243, phantom 62, phantom-write-skew 261, read-skew 369, write-skew 361 | none | none |
| mysql | mysql 9.6.0 | repeatable-read | read-committed | 4,418 | long-fork 3, lost-update 468, non-repeatable-read 15, phantom 1, phantom-write-skew 195, read-skew 115, write-skew 395 | none | none |
| mysql | mysql 9.6.0 | serializable | serializable | 5,298 | none | none | none |
| mariadb | mariadb 10.11.19-MariaDB-0+deb12u1 | read-committed | read-committed | 12,325 | changed-reread 30, long-fork 35, lost-update 1205, non-repeatable-read 460, phantom 159, phantom-write-skew 589, read-skew 753, write-skew 942 | none | none |
| mariadb | mariadb 10.11.19-MariaDB-0+deb12u1 | repeatable-read | read-committed | 10,059 | changed-reread 3, long-fork 7, lost-update 1248, non-repeatable-read 36, phantom 5, phantom-write-skew 430, read-skew 290, write-skew 1063 | none | none |
| mariadb | mariadb 10.11.19-MariaDB-0+deb12u1 | serializable | serializable | 8,344 | none | none | none |
| mariadb-snapshot-isolation | mariadb 10.11.19-MariaDB-0+deb12u1 | read-committed | read-committed | 17,155 | changed-reread 54, long-fork 50, lost-update 1237, non-repeatable-read 571, phantom 220, phantom-write-skew 554, read-skew 962, write-skew 1065 | none | none |
| mariadb-snapshot-isolation | mariadb 10.11.19-MariaDB-0+deb12u1 | repeatable-read | snapshot-isolation | 10,431 | phantom-write-skew 510, write-skew 818 | none | none |
| mariadb-snapshot-isolation | mariadb 10.11.19-MariaDB-0+deb12u1 | serializable | serializable | 6,371 | none | none | none |
| h2 | h2 2.5.252 (2026-09-23) | read-committed | read-committed | 8,509 | changed-reread 26, long-fork 16, lost-update 690, non-repeatable-read 371, phantom 93, phantom-write-skew 229, read-skew 468, write-skew 729 | none | none |
| h2 | h2 2.5.252 (2026-09-23) | repeatable-read | read-committed | 7,241 | phantom-write-skew 446, write-skew 890 | none | none |
| h2 | h2 2.5.252 (2026-09-23) | snapshot-isolation | snapshot-isolation | 5,271 | phantom-write-skew 298, write-skew 670 | none | none |
| h2 | h2 2.5.252 (2026-09-23) | serializable | snapshot-isolation | 7,105 | phantom-write-skew 419, write-skew 986 | none | none |
| rocksdb | RocksDB 11.8.1 TransactionDB | read-committed | read-committed | 20,644 | changed-reread 172, long-fork 31, lost-update 1208, non-repeatable-read 615, phantom 230, phantom-write-skew 503, read-skew 915, write-skew 1073 | none | none |
| rocksdb | RocksDB 11.8.1 TransactionDB | snapshot-isolation | snapshot-isolation | 19,264 | phantom-write-skew 976, write-skew 1954 | none | none |
| rocksdb-optimistic | RocksDB 11.8.1 OptimisticTransactionDB | read-committed | read-committed | 25,020 | changed-reread 142, long-fork 49, lost-update 914, non-repeatable-read 631, phantom 242, phantom-write-skew 642, read-skew 823, write-skew 1101 | none | none |
| rocksdb-optimistic | RocksDB 11.8.1 OptimisticTransactionDB | snapshot-isolation | snapshot-isolation | 25,134 | phantom-write-skew 788, write-skew 2089 | none | none |
| sqlite | SQLite 3.40.1 | serializable | serializable | 34,350 | none | none | none |

Client and server share one core of an idle machine, except in the last row. A replay is eight statements in two sessions.
Each cell is the median of three runs, with the range where it is wide.

| | PostgreSQL 18.6 | MySQL 9.6 | MariaDB 10.11 | H2 2.5 |
| --- | ---: | ---: | ---: | ---: |
| first start, with the template, s | 2.0 | 4.7 (4.5-6.6) | 1.5 | 1.9 |
| fresh start, ms | 174 (103-174) | 896 | 247 | 455 |
| replay on a fresh instance, ms | 40 | 40 | 24 | 79 |
| stop, ms | 82 | 94 | 65 | 43 |
| replay on a reused instance, ms | 4.8 | 5.4 | 2.8 | 4.3 |
| reset, ms | 3.0 | 6.2 | 2.6 | 0.2 |
| statements per second while fuzzing | 2,600 (1,900-2,900) | 930 | 2,400 | 1,300 |
| `shrink` of a lost update on 8 cores, s | 3.9 | 8.9 | 4.7 | 5.5 |

The statement rate is that of seconds 12 to 24 of a new process. It includes instance starts, wait probes, checking and
isofarm's own JIT compilation, so a long campaign is faster.

## Permitted anomalies that workloads do not find

| target, level | permitted | why it is not found |
| --- | --- | --- |
| H2, repeatable read | phantoms and read skew | H2 takes a snapshot of each table at its first use, and the workload has one table. Case: T1 scans table A; T2 inserts into A and B and commits; T1 then sees the new row in B, but not in A. |
| PostgreSQL, repeatable read | a lost update or two rows for one key, with deletes | Workloads delete only at serializable. With deletes forced on, 5,178 commits showed 16 lost updates and 7 internal violations. |
| MySQL and MariaDB, repeatable read | a deleted row that stays visible | The same: no deletes. |
| MySQL and MariaDB, repeatable read | an own write that is invisible | It needs an update to the value that the row already has, and values repeat only at serializable. |
