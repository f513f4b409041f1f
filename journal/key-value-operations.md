# Scan options, range deletes, savepoints and conditional puts

## Problem

Public bug reports of key-value stores often need a reverse scan, a scan with a limit, a range delete, a savepoint or a conditional write.
The protocol had none of them. The checker's inference, its exact check and its verifier know only reads, scans, puts, appends and deletes,
and each has rules for what correct engines may do with those.

## Decision: lower each statement once its reply is known

`Effects` turns a transaction's statements into those five kinds, and the inference is unchanged. The verifier derives the same facts for one key
in `RecordedTransaction`. Before, the two shared `Statement.toEffect`.

| statement | effect | why not more |
| --- | --- | --- |
| a scan that reaches its limit | a scan up to its last row | engines lock no further |
| `DELETERANGE` | a `DELETE` without a row count of each key that the history writes in the range | such a delete may already find no row, which covers both SQL and range tombstones |
| the same, for `OwnModels` | a delete that may have removed a row | SQL lets a later insert of that key commit beside its concurrent writers |
| `PUTIF`, `:1` | a read of the expected value, then a put | |
| `PUTIF`, `:0` | none | the reply does not name the version, and an engine need not lock a row that did not match |
| statements undone by `ROLLBACKTO` | none, also for reads | PostgreSQL releases their row locks |
| a failed savepoint statement | every write of the transaction may or may not have had an effect | |

Rejected without building them:

- **New access kinds in the checker.** A negative read ("any value but x") and a range write would each need a rule in the inference, the exact check,
  the order search and the verifier.
- **Numbering the effects in proofs.** The keys of a range delete depend on the history, so a prefix or a slice would renumber them. A proof keeps citing
  the statement, and the verifier orders the read of a `PUTIF` before its write.
- **An aborted pseudo-transaction for undone writes.** It would name their reads `aborted-read` instead of `garbage-read`, but every consumer of transaction
  identifiers would have to know it.

The price: a `PUTIF` that wrongly replies `:0` under concurrency, and a wrong read that `ROLLBACKTO` later undoes, are not detected.

## Generator

The five new parameters draw from a random source that is derived from the other settings. Schedules of a target without the features were byte-identical
to those of the earlier version for three seeds of 20,000 operations on each of two engines. A round with range deletes or conditional puts has
its own preloaded registers: a range delete turns a list into an ambiguous register, and a conditional put must know a value before the run.

## What failed

- `range-delete-skips-own-inserts` was missed at first, because every key of such a round was preloaded. Range deletes now sometimes follow an insert.
- The classifier kept a needless `LIMIT`, and split one bug into two groups: removing an option did not make a schedule simpler in its order.
- A statement that wrote nothing still made its transaction a writer in the classifier's phenomena, and a range delete wrote keys that had no row. A correct
  optimistic engine shows both, so findings were simplified to them. Four findings of one bug in scan limits got three causes, of which two named
  the wrong operation. `Trace` now ignores such writes, and the four have one cause.
- A build that gained the operations failed `--fail-on introduced` for a write skew that its baseline had too, in 2 of 2 campaigns. Some findings
  used a new operation by chance, and the gate took "the baseline cannot run it" for "the baseline lacks it". Such a finding now needs a reduction, and is then
  covered by a case of its cause that needs at least its conditions. Requiring an equal variant still failed 3 of 3 campaigns, since a variant's
  only case can keep a `PUTIF` that a read and a put would replace with one more operation. With this rule 1 of 2 campaigns passed. The other had two findings whose
  variants named a volume that no experiment had tested (gained-feature in the known issues).
- Savepoint statements counted as volume, so a case of six operations "needed many operations".
- On H2 at snapshot isolation, both runs with savepoints ended in a hang, and neither run without them did. The likely cause, which was not confirmed, is that
  the wait probe lists a blocker only while that has uncommitted changes. H2 therefore has no savepoints. At read committed, two of four runs hung without any new operation.
  Those hangs are H2's. Two such findings each hung again in replays, one replay also gave error 90143, and the one thread dump that was taken showed H2's thread after 8.6 s of CPU time
  in `MVTable.getRow`, called by a secondary index. That is the busy loop of hunt.md.
- `limit-counts-tombstones` had a second group that "needed reverse order": a forward scan with the same limit returns other rows. The classifier now also tries it on reversed keys.
  The stand-in's `RESET` also kept its sorted keys, which that bug took for tombstones in later replays.
  Afterwards, in one 20 s campaign each, three bugs still had two groups, whose cases have different triggers: a delete or a concurrent insert uses the limit,
  a rolled back range delete hides an earlier put from validation, and the row at the end of a reverse scan uses its limit.
  A fourth bug "needed a savepoint" that only took the snapshot. Such a savepoint is now replaced by a read of an unused key.
- In a cluster, the hidden `~probe:` rows counted against a scan's limit, so a short reply denied rows that existed. No generated scan covers those keys, but a written one can.
  The driver now repeats such a scan with twice the limit.
- Found by reading, not by a run: the probe after a fault repeats each operation of a refused transaction alone, and a lone `ROLLBACKTO` is always refused.

`protocol: jdbc` has the operations only if the campaign gives their statements, since a default that one engine rejects would be reported as its failure.

## Measurements

`isofarm run` with defaults on 4 cores of a machine with a load of 47 on 32, one run for each bug, from the command's start to the first published case:

| bug | seconds | bug | seconds |
| --- | --- | --- | --- |
| `reverse-scan-includes-end` | 14 | `reverse-range-unmarked` | 18 |
| `limit-counts-tombstones` | 50 | `limit-unmarks-last-row` | 19 |
| `range-delete-skips-own-inserts` | 35 | `range-delete-unvalidated` | 14 |
| `savepoint-keeps-overwrites` | 15 | `savepoint-releases-read-locks` | 17 |
| `conditional-put-unvalidated` | 17 | `compare-before-lock` | 27 |

`compare-before-lock` had one or two sightings in 45,000 statements, so the share of rounds with conditional puts then rose from 4% to 9%.
`limit-counts-tombstones` was sighted after 5 s, and its shrink took the rest. Counting the first 16 keys in the range of a limited scan as cited in the slices
did not help: four findings took 22, 24, 30 and 46 s on one core without it, and 23, 26, 27 and 43 s with it.

With each new parameter in 40 to 50% of the rounds, two seeds of 30,000 operations gave no sighting on seven configurations of the stand-in, on PostgreSQL at three levels, and on
MariaDB in four configurations. Shorter runs gave none on MySQL, HSQLDB, the replicated engine with faults, and the durable engine and PostgreSQL with kills.
