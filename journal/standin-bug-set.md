# The stand-in's bug set

This entry says nothing about the mechanisms of the reserved bugs.

## Problem

The search is judged on unseen bugs, so the yardstick must be broad, fixed before any baseline, and partly
hidden. There are 39 bugs: 26 for development and 13 reserved. They were written without reading the search.

## Decisions

- **A bug is one wrong condition in a mechanism that the correct engine also runs.** Subclasses per bug
  cannot be combined, and all bugs of an engine must be usable together. The cost is a conditional at each
  site; those of write validation, the most numerous, are gathered in one switch.
- **The three demonstration bugs must not explain each other's cases.** Refreshing the snapshot on each read
  is the obvious read-skew bug, but it also moves the validation point and so causes lost updates and write
  skews. The bug therefore changes only what is read. `lost-update` passes the certifier because markers of
  written keys are dropped as redundant. `BugScriptTest` checks each with only the other two on.
- **Each bug has a script of its smallest known case,** run with the bug on and off. The sizes in `--list-bugs`
  are tested against the scripts, and the product's checker proves a cycle in 38 of them and an aborted read
  in the other (`BugProofTest`). Eight of the sizes first written down were wrong or changed with the bug.

## The pair with one signature

The first design was wrong in two ways. The common bug skipped validation for single-key transactions, and
the rare one skipped the sixth written key.

1. Removing five writes from a rare case gives a common case on the same transactions with the same anomaly
   type. A correct shrinker would merge the two, so "each gets its own group" could not be met.
2. The ratio would depend mainly on the workload's transaction lengths.

Now the common bug needs a conflict on a later key, and the rare one a checksum collision on the first key.
Removal cannot move the first key to a later position, and the checksum supplies most of the ratio. In 3 million
transactions a 10-bit checksum gave 610,026 to 307 (1,987 times) and a 9-bit one 610,026 to 653 (934 times).

## A particular key

The first shard function was `String.hashCode() % 64`. By arithmetic, none of `k0` to `k99` reaches the last
shard, so the bug would have depended on one naming scheme. The hash is now mixed first.

## Limits

The published reports cited in the docs were looked up after the faults were written, from excerpts. They show
that the fault class occurs; the stand-in does not reproduce their code. Bugs without a citation are plausible
faults of the mechanism with no report found.

## The development bugs

Size is operations/transactions of the smallest known case, which is the script
`standin/src/test/resources/bugs/NAME.txt`. A stamp is the timestamp of a key's last committed write. The last
column names a published report of the same or a closely related fault, where one was found; the other bugs are
instances of general fault classes.

| `snapshot` bug | fault | size | compare |
| --- | --- | --- | --- |
| `lost-update` | validation skips keys that the transaction read | 4/2 | [TiDB 10075](https://github.com/pingcap/tidb/issues/10075) |
| `read-skew` | before its first write, a transaction's first read of a key ignores the snapshot | 4/2 | |
| `delete-erases-stamp` | a committed delete removes the key's stamp | 5/3 | [Turso 5572](https://github.com/tursodatabase/turso/pull/5572) |
| `abort-erases-stamp` | an aborted transaction removes the stamps of the keys that it wrote | 5/3 | |
| `last-commit-only` | validation sees only the latest commit, so an unrelated commit hides a conflict | 5/3 | |
| `timestamp-wraparound` | validation compares 8-bit timestamps | 259/257 | |
| `last-shard-unchecked` | validation skips one of 64 hash shards of the keys | 4/2 | |
| `coin-toss` | validation misses each conflict with probability 0.5, as in a data race | 4/2 | |
| `process-coin-toss` | validation is off in half of all processes, as with an uninitialized flag | 4/2 | |
| `pair-common` | validation checks only the first written key | 5/2 | |
| `pair-rare` | the first written key is validated by a 9-bit checksum; same signature as `pair-common`, about 1,000 times rarer | 4/2 | |
| `gc-ignores-readers` | the `gc` task ignores the snapshots of transactions without writes | 3/2 | [TiDB 10945](https://github.com/pingcap/tidb/issues/10945) |
| `publish-before-install` | a commit's timestamp is visible before its versions are installed; needs pause points | 4/2 | [Turso 5136](https://github.com/tursodatabase/turso/issues/5136) |
| `locking-read-latest` | a locking read returns the latest version instead of aborting | 3/2 | InnoDB at repeatable read |
| `scan-page-refresh` | a scan reads rows after the fourth at the latest timestamp | 7/3 | |

| `serializable` bug | fault | size | compare |
| --- | --- | --- | --- |
| `write-skew` | the certifier requires three distinct transactions in a dangerous structure | 4/2 | H2 at serializable |
| `read-only-uncertified` | read-only transactions bypass the certifier | 5/3 | |
| `phantom` | a scan marks the returned keys and not its range | 4/2 | [SlateDB 1711](https://github.com/slatedb/slatedb/issues/1711), [Badger 2057](https://github.com/dgraph-io/badger/issues/2057) |
| `newest-writer-only` | a read conflicts only with the key's newest writer | 5/3 | [PostgreSQL 12.3](https://postgr.es/m/db7b729d-0226-d162-a126-8a8ab2dc4443@jepsen.io) |
| `promotion-drops-last-key` | promoting more than 16 read markers to a range omits the greatest key | 20/2 | |
| `truncated-read-marker` | read markers keep only the first 32 bytes of a key | 4/2 | |

| `locking` bug | fault | size | compare |
| --- | --- | --- | --- |
| `early-lock-release` | shared locks are released after each statement | 3/2 | |
| `group-grant-overrun` | granting a group of queued readers also grants the writer behind them | 4/3 | |
| `victim-clears-holders` | aborting a deadlock victim drops the holders of the lock that it waited for | 6/3 | |
| `empty-range-unlocked` | a scan of an empty range takes no range lock | 3/2 | [SlateDB 1711](https://github.com/slatedb/slatedb/issues/1711) |
| `unlock-before-undo` | `ROLLBACK` releases its locks before undoing; needs pause points; its smallest case is an aborted read, not a cycle | 2/2 | |
