# The shim library

## Problem

Connecting a database took a RESP server of 175 lines and about 100 lines for the store, and such shims all missed cancellation on
disconnect. Exact lock waits needed reflection on JE's lock table and a holder filter for RocksDB ([shims.md](shims.md)).

## Threads

| option | verdict |
| --- | --- |
| a thread reads each connection | it cannot see a disconnect while its statement is blocked |
| run statements on the event loop, and start a new loop when one blocks | not built: no context switch, but a `ReentrantLock` or a thread-local transaction would let one session into another's, which is a false alarm |
| **one event loop, and a thread for each session** | chosen |

In a batch, the thread that finishes a step starts the next, so consecutive steps of one session cost no switch. The loop only
polls whether the current step is blocked. Polling every 50 µs made batches no faster than single statements on RocksDB (12,900
against 12,700 a second in `doctor`). It now polls each millisecond, and often only during the last step, which is where the
client puts a statement that it expects to block.

The stand-in uses the event loop without threads. The yardstick keeps its own server, so that it stays independent of the code
that it measures.

## Lock waits from thread states

`Thread.getState` stays `WAITING` until an unparked thread runs, which breaks the rule that a waiter is unlisted before its
holder's reply. Linux marks the thread runnable inside the waking call, so the library also requires state `S` in
`/proc/thread-self/stat`. No entry is stale in the 300 rounds of `ShimTest`, or in the 100 on RocksDB, whose own filter could go.
These reads are 11-13% of the JE shim's CPU time.

A thread that waits for something other than a lock, such as a group commit or a network reply, looks blocked. That changes
interleavings but no verdict.

## Mistake

`isWaitingForLock` runs on another thread. The RocksDB example freed its native handle inside `commitTransaction`, and the
concurrent call crashed the process within a few thousand statements, which `doctor` and the unit tests did not provoke.
`closeTransaction` now runs after the last such call.

## RocksDB

Flushes and compactions are 2.6% of the statements and 89% of a plain in-process loop's time on a disk, or 51-77% in memory.
Each compaction rewrites the whole store, since keys are scattered. No transport changes that, and fewer tasks would reach fewer
bugs, so the examples only keep the store in memory and turn compression off.

## JE

An interrupt invalidates JE's environment, so the example leaves cancellation to the lock timeout. JE's detector misses some
deadlocks between inserts, and each costs one timeout. Most of the gain over a plain shim is therefore the timeout, 20 ms against
1 s, and not the transport. The core is still idle for about a third of the time.
