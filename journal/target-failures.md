# Telling a target's failure from its set-up

## Problem

`-ERR` counted as an abort, so a build that failed every scan passed. In the other direction, H2 with `IGNORECASE` gave a
confirmed read skew, and two InnoDB settings gave hangs, on correct databases. Once a hang or an error fails the night,
each false one is a false alarm.

## Error replies

| option | result |
| --- | --- |
| end the run at the first error, as at a crash | not built: an error on 5% of writes would end every run within about 20 writes, and hide all other bugs |
| count every `-ERR` | not built: shrunk schedules and external clients send statements that deserve one |
| **continue, and keep the first error of each masked text, for valid statements only** | chosen |

A failure's cause omits the verb, because one defect usually fails several verbs. Masking is by syntax: quoted text, paths
and words with digits. Two errors that differ only in a numeric code other than a leading SQLSTATE are therefore one failure.

The six SQL examples ran at three levels, scheduled and (except PostgreSQL 12.3) with `strategy: free`: 33 runs of one seed,
699,500 statements, with no error reply, hang or crash.

## False hangs

| set-up | option | result |
| --- | --- | --- |
| MySQL without `performance_schema` | parse `SHOW ENGINE INNODB STATUS`, as for MariaDB | a false hang after 27 statements: MySQL 9.6 omitted a waiting read-only transaction |
| | **drop `waits`, and detect blocking by timeout** | chosen |
| `innodb_deadlock_detect=OFF` | **a lock timeout of 1 s, the minimum** | about 3,100 statements without a hang on each of MySQL and MariaDB |
| no `waits`, no deadlock detection, no lock timeout | cancel the latest waiter at each stall | a false hang if two waiters queue behind the cycle |
| | **cancel all waiters but the earliest** | chosen: a statement that still waits has no holder left |

## Key comparison

The search spells keys so as to expose comparison bugs, so a check that refused every deviation would turn those bugs into
exit code 2. The check writes 11 pairs of keys and scans them, in 28 statements on a correct target. It refuses only a
deviation that occurs in five rounds out of five while a plain pair behaves. Keys with equal hashes are left out, since
no collation confuses them. It uses its own instance, because a finding must replay on an empty one.

H2 with `IGNORECASE` or `COLLATION=ENGLISH` is refused. Servers with garbage reads, reversed scans, repeated rows, failing
scans or stale snapshots are not. A bug that truncates every long key, or compares all keys as signed bytes, cannot be told
from a column type or a comparator, and is refused with that description.
