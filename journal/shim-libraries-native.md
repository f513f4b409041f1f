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

The rate of 9 is a weakness of the client for any target that has `batch`, blocks, and lacks `waits`. `doctor` names the cost; it was not fixed.

## Exported tests

Generating calls of each store's API is impossible, and generating RESP clients is what made the Python export long. So a test is a script that the library runs on
the user's store, and one renderer serves three languages. It reuses the Python export's decisive steps. A fix with locks can block a step forever on a
transaction that the minimal case leaves open, so the script ends with rollbacks. Everything that one plain run cannot decide calls `isofarm replay`.

Debian 12 packages no store that is written in Rust, so the Rust example uses the `lmdb` crate.
