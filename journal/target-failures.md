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
and words with digits. It first kept only a leading SQLSTATE, so `code 2101 "transaction too large"` and `code 4100 "data is
corrupt"` both became `code ?`, and muting one hid the other. It now keeps a number that its position or a preceding word marks as
a code, and quoted text of several words. Keeping every number was not tried: row counts change during a reduction, which would
then never match. A code without any marker, in the middle of a text, is still masked.

The six SQL examples ran at three levels, scheduled and (except PostgreSQL 12.3) with `strategy: free`: 33 runs of one seed,
699,500 statements, with no error reply, hang or crash.

## Unknown outcomes and closed connections

Both counted as ways in which a correct target ends a transaction. A shim whose every multi-key commit threw an exception, and a
server that closed the connection at 90% of its deletes, got exit code 0. Yet a correct server with rare timeouts must pass.

| option | result |
| --- | --- |
| a threshold on their share | not built: a defect in a rare statement has a lower share than harmless noise |
| a sighting for each, to be dropped if reduction cannot reproduce it | not built: a saved finding already fails the night, and noise would appear as a failure in every other case's replays |
| replay the run's prefix on other instances | not built: an instance is not reused after an unknown commit, so each repetition costs a start |
| **repeat the preceding 200 steps on the run's own instance, under a sequential test** | chosen |

The test sets a rate of 0.9 against 0.5. A run stops it at the first miss, so noise costs about one repetition for each text, and
accepts at a likelihood ratio of a million, or 24 hits. A replay tests only an outcome that its recording has at the same step,
and needs three hits. A hit requires that no earlier step had the same outcome; otherwise an election at the end of a run, which
fails all commits for a moment, would pass 24 fast repetitions.

Both defects now give 1-minimal cases, of two operations (20 of 20 replays) and of one (45 of 52). The stand-in with 20% unknown
commits and 1% dropped connections passed a campaign with 801 unknown outcomes. A defect that shows in fewer than about three
quarters of its repetitions, as a race does, is only counted in the report.

## A full disk

A worker's full disk made a correct server exit, which was published as its crash. Free space alone is no reliable sign, because
other instances free theirs within milliseconds, so the message of ENOSPC in the error or the log counts too. A target that fills
the disk by itself therefore gives exit code 3, not 1.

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
