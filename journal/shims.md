# Shims for RocksDB and SQLite

**Problem.** The search needs a real key-value store, and users need something to copy. A shim that misreports a
wait makes schedules unrepeatable, and one that misreports an outcome gives a valid proof of a bug that is not there.

## Exact waits on TransactionDB

| option | result |
| --- | --- |
| no `waits` | not built: every blocked statement would cost a timeout, and 1% to 3% of statements block |
| `getWaitingTxns` as it is | stale after the holder's commit in 498 of 500 trials of the initial survey, because the waiter clears its own entry |
| a lock table in the shim | not built: exact and first-in first-out, but RocksDB's own lock manager would never block, so it would go untested |
| `getWaitingTxns`, less holders that have ended | chosen: 0 stale in the 100 rounds of `SessionTest`, and `doctor` passes |

The filter is exact because a transaction keeps its locks until it ends and ids are not reused. It does not fix which
of several waiters gets a released lock.

## Cancelling a blocked statement

The protocol cancels by closing the connection, but a thread in RocksDB's lock wait cannot be interrupted. With no lock
timeout, a closed session would keep its locks until its holder ended. Replying `-ABORTED` at a timeout would make
results depend on the clock. The shim waits 100 ms at a time and checks the socket in between. Between two waits the
statement is unlisted, which only makes the executor probe again. If a deadlock forms in that gap, the victim is the
other transaction, so the test asserts one victim and not which.

## Start time

Milliseconds to the first `PONG`, nine alternating starts on two cores of a loaded machine:

| version | median | range |
| --- | --- | --- |
| RocksDB's jar, default JVM options | 527 | 414-674 |
| with serial GC, C1 only and no performance counters | 461 | 436-676 |
| and the native library unpacked at build time | 249 | 181-289 |

The JVM options' gain is within the noise. Unpacking halves the start, and a killed instance no longer leaves a 17 MB
temporary file.

## Packaging

The module is in the reactor, so that lint and tests cover it, but nothing depends on it: its 92 MB jar stays out of the
archive and of the launcher's build. It shares no code with the product, not even RESP framing, so that a copy stands
alone. The end-to-end tests are in `cli`, next to `IsofarmProcess`. They skip RocksDB when `-pl` leaves the module
out, except in CI.

## SQLite

`BEGIN IMMEDIATE` would run transactions one after another and test nothing. A deferred `BEGIN` in WAL mode lets readers
overlap a writer, and with no busy timeout no statement blocks, so the shim needs no `waits`. The worry was that 8 to 32
sessions with one writer would fall below the 10% commit floor. They do not: with default settings 66% committed in a campaign of 12 seeds, and 39% in one of 38 seeds.

## Measurements on version 0.1

Measured with RocksDB 11.8.1, SQLite 3.40.1, OpenJDK 17 and Python 3.11 on a 32-core AMD EPYC virtual machine, at a
load average of 50 to 125 from other work. Each figure is one run, so read the speeds as lower bounds.

### Checked against the promised level

```sh
taskset -c 30,31 ./isofarm run examples/rocksdb.yaml --workers 1 --slots 2 --duration 60s
```

| target | isolation | transactions | commit rate | statements blocked | anomalies |
| --- | --- | --- | --- | --- | --- |
| TransactionDB | `snapshot-isolation` | 42,743 | 79% | 2.4% | 0 |
| TransactionDB | `read-committed` | 43,412 | 99% | 3.1% | 0 |
| OptimisticTransactionDB | `snapshot-isolation` | 58,324 | 81% | 0 | 0 |
| OptimisticTransactionDB | `read-committed` | 52,488 | 86% | 0 | 0 |
| SQLite | `serializable` | 353,244 | 39% | 0 | 0 |

### `isofarm doctor`

| target | start, ms | statements per second | replays that diverged |
| --- | --- | --- | --- |
| TransactionDB | 243 | 4,900 | 0 of 13 |
| OptimisticTransactionDB | 273 | 6,900 | 0 of 12 |
| SQLite | 262 | 3,700 | 0 of 20 |

### Checked as serializable

With `examples/rocksdb-write-skew.yaml` on two slots, `ShimsIT` has a confirmed, 1-minimal write skew after 28 s on
TransactionDB and 34 s on OptimisticTransactionDB, including the cluster's start and stop.

## Measurements on version 0.1

Measured with RocksDB 11.8.1, SQLite 3.40.1, OpenJDK 17 and Python 3.11 on a 32-core AMD EPYC virtual machine, at a
load average of 50 to 125 from other work. Each figure is one run, so read the speeds as lower bounds.

### Checked against the promised level

```sh
taskset -c 30,31 ./isofarm run examples/rocksdb.yaml --workers 1 --slots 2 --duration 60s
```

| target | isolation | transactions | commit rate | statements blocked | anomalies |
| --- | --- | --- | --- | --- | --- |
| TransactionDB | `snapshot-isolation` | 42,743 | 79% | 2.4% | 0 |
| TransactionDB | `read-committed` | 43,412 | 99% | 3.1% | 0 |
| OptimisticTransactionDB | `snapshot-isolation` | 58,324 | 81% | 0 | 0 |
| OptimisticTransactionDB | `read-committed` | 52,488 | 86% | 0 | 0 |
| SQLite | `serializable` | 353,244 | 39% | 0 | 0 |

### `isofarm doctor`

| target | start, ms | statements per second | replays that diverged |
| --- | --- | --- | --- |
| TransactionDB | 243 | 4,900 | 0 of 13 |
| OptimisticTransactionDB | 273 | 6,900 | 0 of 12 |
| SQLite | 262 | 3,700 | 0 of 20 |

### Checked as serializable

With `examples/rocksdb-write-skew.yaml` on two slots, `ShimsIT` has a confirmed, 1-minimal write skew after 28 s on
TransactionDB and 34 s on OptimisticTransactionDB, including the cluster's start and stop.

## How the RocksDB shim maps the protocol

| protocol | RocksDB | reason |
| --- | --- | --- |
| `BEGIN snapshot-isolation` | `setSnapshot`, and that snapshot in the `ReadOptions` | `setSnapshot` alone validates writes, but reads still see the latest data |
| `BEGIN read-committed` | no snapshot | |
| `BEGIN serializable` | `-ERR` | RocksDB does not promise it |
| `APPEND` | `merge` with `StringAppendOperator` | one native write |
| `SCAN` | the transaction's iterator, then `status()` | it includes buffered writes, and an unchecked error looks like missing keys |
| `-ABORTED` | `Busy` or `TryAgain`, after discarding the transaction | RocksDB fails only the statement |
| `-UNKNOWN` | any other error of `commit` | the batch may be in the log |
| `WAITS` | `getWaitingTxns`, less the holders that have ended | RocksDB lists a waiter until its thread wakes, which is too late |
| a closed connection | checked every 100 ms during a lock wait | a native wait cannot be interrupted |
| `MAINTAIN` | `flush`, `compactRange`; automatic compaction is off | background work becomes a step that replays repeat |

When several transactions wait for one key, RocksDB wakes them all and any may get the lock, so long schedules on
TransactionDB can diverge on replay.
