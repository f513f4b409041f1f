# Real databases: bugs and speed

Measured on AMD EPYC virtual machines with OpenJDK 17.

## Bugs in current releases

Campaigns found each of these, and a short program reproduces it without isofarm. None has been reported to its vendor.

| database and level | bug |
| --- | --- |
| PostgreSQL 18.6, serializable | Write skew. Two transactions read two rows; one updates the first and commits; 1,500 other serializable transactions commit; the other updates the second and commits too. With default settings, 1,000 commits are too few. |
| Derby 10.16.1.1, serializable | Phantom. A transaction scans a range and inserts into it. Another can then insert directly after that row. |
| Berkeley DB JE 18.3.12, serializable | A read that waited for a lock misses the holder's insert. A transaction's own insert unlocks the gap before it. Statements that race can commit a write skew. |
| RocksDB 11.8.1, `TransactionDB` with a 64 KiB memtable | Segmentation fault. A key is put, a transaction takes a snapshot, another merges into the key, and later flushes evict that from the memtable history. The first transaction's `GetForUpdate` of the key then crashes. |
| DuckDB 2.0.0 | Lost update. An update of a concurrently deleted row commits. |
| MariaDB 10.11.19 with `innodb_snapshot_isolation` | Through a secondary index, `LOCK IN SHARE MODE` returns a row that is newer than the snapshot, and `DELETE` ignores a concurrent delete. |
| MariaDB 10.11.19, serializable | A committed read shows a write that is then lost. While the redo log's write of a `COMMIT` is delayed, another transaction reads the new row and commits. After a kill, the row is absent. |
| H2 2.5.252, repeatable read | `ORDER BY ... DESC` returns rows that its transaction has deleted or overwritten. It can also hang, so workloads omit that form on H2. |
| H2 2.5.252, repeatable read, through `jdbc` | Stale read. After `ROLLBACK`, a repeated query returns the result of the old snapshot. |
| H2 2.5.252, read committed and above | Error 90143 from `SELECT ... FOR UPDATE`, or a hang of a plain `SELECT`, if the session once waited to delete a row that was deleted and inserted again. |

PostgreSQL's [two rows for one key](../../docs/campaign.md#sql-targets) at repeatable read are intended, as are H2's write skew at
serializable and InnoDB's lost updates at repeatable read. `benchmarks/run databases` lists the anomalies of every level.

## Campaigns

PostgreSQL ran for 8.3 core-hours and each other database for 7.7 (goal: 8), split over the levels that it promises.

| database | million transactions | findings |
| --- | ---: | --- |
| PostgreSQL 18.6 | 14 | the write skew; one unexplained hang |
| MySQL 9.6 | 8 | none |
| MariaDB 10.11.19 | 13 | the bugs above |
| H2 2.5.252 | 5 | error 90143 and its hangs; one unexplained `internal` |
| RocksDB 11.8.1, default memtable | 14 | none |
| SQLite 3.53.4 | 116 | none |
| JE 18.3.12 | 23 | the bugs above; all 405 sampled anomalies read an absent key |
| DuckDB 2.0.0 | 3 | the lost update |

Seven further sightings, on MariaDB and PostgreSQL, were false alarms. Since their fixes, 43 minutes on PostgreSQL below serializable, with
2,320 kills, gave none.

## Time to a minimal case

`published_after_seconds` with default settings; the first row is from version 0.1.

| campaign | cores | anomaly | seconds |
| --- | ---: | --- | --- |
| `examples/postgresql-12.3.yaml` | 8 | write skew (G2-item) | 22, 25, 53 |
| PostgreSQL 18.6 at repeatable read | 3, loaded | duplicate row | 14 |
| `examples/mysql.yaml --duration 2m` | 3, loaded | lost update; read after delete | 47; 121 |

With `faults: [kill, pause]`, `isofarm run` found nothing in 14,979 faults on RocksDB (one hour, 2 cores) and 26,610 on
PostgreSQL (25 minutes, 5 cores). H2 loses acknowledged commits and keeps parts of interrupted ones, [also without isofarm](../bug-known-26.md).

## Speed

[One core](one-core.md) has the statement rates and rooflines. PostgreSQL's server takes about 60% of its core, and runs costlier
statements than in version 0.1.
