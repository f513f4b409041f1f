# Shim libraries for C, Go and Rust

## Problem

Only Java had a library. Badger took a 229-line shim without batches, and a 13-step case was exported as 1,566 lines of Python.

## Threads

| option | verdict |
| --- | --- |
| one thread for each connection, and a batch runs on the sender's thread | not built: LMDB's writer mutex and C++ thread-local state belong to one thread, so a correct store would fail. A blocked step would also block `BATCH` |
| one thread for each session that polls its socket and an event descriptor | not built: Rust's standard library has no `poll`, and a blocked thread sees no disconnect |
| **a reader and an executor for each session; the executor that ends a step queues the next** | chosen: the same design in all three languages. A statement outside a batch costs one more context switch |

The sender of `BATCH` answers `+PENDING` if no step has ended within 500 µs. That is always legal, and a step that slow gains little from a batch.
On Badger, which spends 62% of its time in synced commits, `doctor` measured 9,600 statements a second singly and 16,300 in batches.

## Lock waits

Wrong guess: that the client's timeouts would do, so that the libraries need no `waits`. `doctor` on LMDB, where 22% of the statements block:

| features | statements a second |
| --- | --- |
| none | 100 to 150 |
| `batch` | 9 |
| `waits` from thread states | 2,500 to 2,900 |

C and Rust read the thread's state in `/proc`, and Go parses a stack dump. Both are exact at a release, because the releasing call makes the waiter
runnable. Detection is opt-in: a commit that waits for a background thread, as Badger's does, looks the same, and would make schedules depend on timing.
A store with lock waits gets no `batch`. Java's library combines both, at a gain of 1.8 times for twice the code. A hook with which the store lists its own
waiters was rejected: RocksDB removes a waiter in the woken thread, which breaks the protocol's rule.

The rate of 9 was first taken for a weakness of the client. It was an artifact of `doctor`, whose one second with batches went to the first waits of 128 ms of a new timeout.
`fuzz` ran 1,250 statements a second with `batch` and 1,080 without. With one timeout for all of its runs, `doctor` measures 543.

## Exported tests

Generating calls of each store's API is impossible, and generating RESP clients is what made the Python export long. So a test is a script that the library runs on
the user's store, and one renderer serves three languages. It reuses the Python export's decisive steps. A fix with locks can block a step forever on a
transaction that the minimal case leaves open, so the script ends with rollbacks. Everything that one plain run cannot decide calls `isofarm replay`.

Debian 12 packages no store that is written in Rust, so the Rust example uses the `lmdb` crate.

## An independent trial

A tester who had written none of this connected RocksDB's `TransactionDB` in C++ (45 lines) and a small two-phase-locking store in Go, from the unpacked archive and the manual,
at a load average of 100 to 245 on 32 cores. Both compiled and passed `doctor` at the first attempt. A planted missing read lock gave a case in 35 s and 26 s, whose title or timeline
named the bug's condition; the exported tests were red, and green after the fix. The manual was wrong in one point: every case with a sandbox seed exports as a call of `isofarm replay`.

Eight campaigns of 60 s on correct stores gave no failure in 225,000 transactions. They had `go build -race`, ThreadSanitizer, batches on a store that blocks, deadlocks left to the
client, lock timeouts, slow commits, kills, pauses and preemptions. A key with zero, 0xFF, line ends and each language's delimiters survived all three exports.

Reading the libraries gave these wrong answers:

| wrong answer | cause | change |
| --- | --- | --- |
| green on the broken build, 10 of 10 runs | the script waited 100 ms after a blocked step, so a commit of 40 ms ended before the statement that had to overlap it; a wait that started or ended later changed the order too | with lock waits, the next step starts when `WAITS` lists every busy session. A `PING` line waits where the reply was recorded. Red in 10 of 10 |
| green on the broken build after a step of over 2 s (by reading) | a fixed step timeout | the case's `statement_timeout`, which is not paid again for a step that is queued behind an overdue one |
| red on a fixed build that leaves deadlocks to its clients, as the protocol allows | read locks turn a lost update into a deadlock, and nothing ended it | the script's end closes all waiters but one, as the Python export does |
| red on a fixed build that no longer aborts a transaction (by reading) | the script never ended it | a `ROLLBACK` line after each recorded abort |
| red on LMDB under AddressSanitizer | the store has no close function, so it was a leak | the C++ test ends with `_exit`. It and the Go test also ignore errors in removing the open store's directory |
| ThreadSanitizer reported the C library, which is a crash of the target | a disconnect closed a thread's `/proc` file while `WAITS` read it | a second mutex; no report in 4,100 disconnects during waits, against one within 2,400 |

Rejected: shortening the wait for a new lock wait with `WAITS`. A slow commit and a lock timeout of the recorded build look the same, and the test would pass the broken build again.

After these changes, four more campaigns on correct stores, two of them in Rust, gave no failure in 158,000 transactions. All six exported tests of a RocksDB read that precedes its lock wait were red, and green
after the fix. 111,000 random steps in batches gave the same replies as on their own connections, in all three libraries.

Not fixed here: in two campaigns, a bug that needs only a lock wait also got groups that blame a suspended thread, once a thread of the Go library.

The same trial compared `isofarm check` before and after `ExecutionWitness` and `CommitOrderGuess`. 7,500 checks of 2,500 generated histories, four fifths of them mutated, had equal exit codes and strongest models, and
no verdict contradicted a brute-force search in the 1,040 that it could decide. With stale snapshots, scans and unknown commits, 5 of 156 checks and 2 of 598 selected ones changed, all from inconclusive to a pass. One was
valid by construction, and a separate program confirmed an execution for the other six.
