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
