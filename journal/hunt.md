# Campaigns on current releases

Each of eight databases got 24 cores for 19 minutes (7.6 core-hours; the goal was 8), split over the levels that it promises,
after shorter trials. Where a known anomaly would flood a level, a campaign ran without its trigger: PostgreSQL's repeatable
read and half of DuckDB's time had no deletes. journal/measurements/databases.md lists the real bugs.

## Reproductions without isofarm

Each ran as a plain Java program. A and B are two connections.

| database | steps | result |
| --- | --- | --- |
| PostgreSQL 18.6 and 12.3, default configuration, serializable | A and B: `SELECT sum(v) FROM t`. A: update row 1, commit; then n serializable inserts into another table. B: update row 2, commit | n = 1,000: error 40001. n = 1,500: both commit |
| Derby, serializable | row b exists. A: scan a to z, insert c. B: insert d, commit. A: scan | A sees d. Without A's insert, B waits |
| JE, serializable | A: get c, put d. B: put c, commit. A: get c | not found, then found |
| MariaDB with `innodb_snapshot_isolation`, `INDEX (k, v(64))` | A: read. B: insert y, or delete x. A, with `IGNORE INDEX (PRIMARY)`: `LOCK IN SHARE MODE` of y, or delete x | y is visible, or 0 rows. Through the primary key, error 1020 |
| H2, repeatable read | rows 1 to 3. A: read, delete row 1, `SELECT ... ORDER BY k DESC` | 3, 2, 1 |
| H2, repeatable read and above | A: a prepared query of key 2. B: insert 1 and 2. A: query 1, roll back, query 1, query 2 | A sees 2 but not 1. With a commit it sees both |
| H2, read committed, a secondary index | A: delete a row. B: delete it too, and wait. A: commit, insert it again, commit. B: roll back, select | error 90143 with `FOR UPDATE`; without, a busy loop until the lock timeout. It depends on timing: 3 of 6 attempts |

PostgreSQL's 1-minimal cases have exactly ten transactions for each possible process and prepared transaction, which points to
the summarization of old serializable transactions. We did not confirm that in the source. Lowering those limits shortened the
case from 2,360 to 1,360 transactions.

## The other findings

| finding | explanation |
| --- | --- |
| 4 hangs of MariaDB | The adapter's fault; see sql-row-counts.md. The three that were replayed hang before the fix and not after it |
| PostgreSQL at serializable: two rows for one key, 3 sightings | The generator's fault. A read-committed update hid a later delete from a serializable upsert, and PostgreSQL promises nothing across levels. Weaker transactions there no longer write |
| dozens of hangs of H2 at read committed | One that was examined was the busy loop above |
| H2: 5 hangs at stronger levels | Real. The 4 whose histories were kept all hang again in replays. A thread dump of each was taken once, and 3 were in `MVPrimaryIndex.getRow`, called by a secondary index: the busy loop above. The fourth dump did not show that frame |
| H2: 1 `internal` at read committed | Undecided; its history was not kept |
| PostgreSQL at repeatable read: 1 hang of an append after 206,625 operations | Undecided; its history was not kept. The server logged nothing in the 12 s before the sighting, so no waiter was cancelled, and the machine's other campaigns kept their pace. Either the statement ran, or the probe does not list its wait |
| JE at serializable: up to 10 groups | The 10 cases that were read show one of its two gap-lock bugs. The histories of the groups without a case were not kept. In 63,485 new transactions, each of 405 anomalies, under 8 names, cited a read of an absent key, so none needs another explanation than gap locks |

## After the false alarms were fixed

One core of a loaded machine, on three successive builds. No System V segment leaked.

| campaign | minutes | transactions | findings |
| --- | ---: | ---: | --- |
| PostgreSQL, repeatable read without deletes | 15 | 349,590 | none |
| the same with 1,127 kills | 8 | 35,927 | none |
| PostgreSQL, read committed | 12 | 205,727 | none |
| the same with 1,193 kills | 8 | 47,637 | none |
| MySQL, read committed | 7 | 98,136 | none |
| MariaDB, repeatable read | 7 | 195,088 | none |
| H2, snapshot isolation | 6 | 44,997 | none |
| SQLite | 6 | 630,366 | none |
| RocksDB | 6 | 207,601 | none |
| DuckDB without deletes | 6 | 23,917 | none |
| JE, serializable | 6 | 98,007 | one group, the known stale read after a lock wait |

The levels at which the false alarms had appeared, serializable on PostgreSQL and on MariaDB, ran only in the integration tests.

## Gaps seen

- `shrink` did not reduce H2's error 90143 from 2,795 operations in 150 s. Keeping only the transactions on the failing scan's key range
  reproduced it, and gave 14 steps within a minute.
- One bug of MariaDB's secondary indexes gives several groups, by verb.

## A false hang from reused process ids

A campaign on PostgreSQL 14.12 reported a hang after 76,008 operations, and this time the history was kept. Its last step was a locking
read of a row that an open transaction had deleted: an ordinary wait, which the probe should have listed. The run had opened 194 sessions,
on a machine whose 32,768 process ids wrapped quickly. The driver mapped the waiter's process id to the first session that ever had it,
which could be a closed one, so the real waiter seemed to be running.

To force that, `fuzz` ran on PostgreSQL 18.6 in a process namespace whose `ns_last_pid` was reset every 50 ms. Seeds 7, 14 and 16 of 16
gave such a hang within 8,000 operations, and none of the three did once open sessions took precedence. There is no regression test, since it
would need a privileged namespace. The hunt's undecided PostgreSQL hang fits this cause, but cannot be replayed.
