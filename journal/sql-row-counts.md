# Deletes and equal values below serializable

## Problem

SQL campaigns sent no `DELETE` and repeated no value below serializable. A delete of an absent row, and an update to the
current value, write nothing, but the checker counted both as writes. Two public bugs were out of reach.

## Decisions

**A write of no row is a read.** It replies `+OK 0 rows`, and `Statement.toEffect` presents it to the checker and the verifier
as a scan that lacks the key, or as a read of the value. Keeping it as a flagged write was rejected on paper: it would
still make nil reads ambiguous, and every inference rule would need the flag. As a read it also tests the predicate lock of a
`DELETE`. The flag survives only in the names `read-after-delete` and `read-after-put`, without which MySQL's bug would be
one more `changed-reread`.

**Where the count lies, the statement is changed.** H2 counts an equal update and then detects conflicts by comparing
rows, so each row has a `write_id`. InnoDB's `REPLACE` reports 1 for an insert and, by our reading of its behavior, for an equal
row, so that form writes another value first.

**Blind writes are read back.** The duplicate row of PostgreSQL first appeared once in 35,000 statements. A transaction that
had read the key before shrinks to a lost update, so the case needs a blind write that a read follows.

## False alarms that appeared

| target | what | fix |
| --- | --- | --- |
| PostgreSQL, serializable | a mixed-in transaction at repeatable read showed the duplicate row | only read committed is mixed in. At first it only lacked deletes, which was not enough (hunt.md); now it does not write |
| H2, checked as snapshot isolation; 1 in 6,000 transactions | T1 begins; others insert and then delete a key; T1 inserts it and commits | `OwnModels`, below |
| PostgreSQL | `FOR KEY SHARE` scans failed in read-only transactions | the variant was replaced |
| PostgreSQL | hangs: `VACUUM` waited for the buffer pin of a blocked statement, and a `DEFERRABLE` reader for a safe snapshot | a second probe reads `wait_event` |
| MariaDB, serializable | a hang: after a deadlock among 32 scanners, the monitor's output no longer listed a waiter | `innodb_deadlock_report=off` |

The second row violates first-committer-wins on keys, but SQL promises it on rows, and T1 never saw that row. A guard in the
generator was rejected, because a blocked write executes after later steps and replays would not be covered. Dropping all
conflicts between a delete and a later insert would hide DuckDB's update of a deleted row, which has the same history. So a
delete of a row replies `+OK 1 row`, and exactly the transactions with this pattern get the promises of read committed. They
lose their stronger checks at serializable too.

`pg_safe_snapshot_blocking_pids` did not list the `DEFERRABLE` waiter. Our explanation, from memory of the source, is that it
takes the first tracked transaction with the waiter's process id, which can be an earlier, committed one.

## Statement forms

An index changes every write: one that contains the value rules out PostgreSQL's in-place (HOT) updates. So indexes are not
in the schema. A run draws up to four access paths and creates their indexes in leading `MAINTAIN` steps, which replay,
shrink and export like any step. Each index is on an expression of its own, such as `substr(k, 1)`, so that only its path uses
it, and a statement stays valid when shrinking removes the index. Within minutes the forms found two bugs in MariaDB's
secondary indexes and one in H2's descending scan. The latter hung nearly every run (80 statements a second), so H2 no
longer gets that form.
