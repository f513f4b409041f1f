# The stand-in's engines

## Problem

The farm's determinism tests need a database whose replies are a function of request order, including lock
waits, deadlocks and pause points. Its false-alarm tests need engines that are really correct. And the
stand-in shares a core with the fuzzer, so each microsecond that it spends lowers every throughput figure.

## Options considered (by reasoning; only the chosen ones were built)

- **A thread per connection** makes blocking natural, but wake order then belongs to the OS, and "a waiter
  is off the `WAITS` list before the unblocking reply" needs extra synchronization. Chosen instead: one event
  loop. A statement that blocks or pauses returns and is executed again from its start. The cost is that
  every step before such a return must be idempotent.
- **Commit concurrency.** Publishing the minimum in-flight timestamp would let a paused commit hide a later
  acknowledged one from its own session, which breaks the strong models. Percolator-style readers that wait
  on prepared rows would make every read path blocking. Chosen: one commit latch, held as an ordinary lock,
  so `WAITS` and deadlock detection cover it for free.
- **Serializability.** Backward validation of the read set is simpler, but has almost no state to get wrong.
  Serializable snapshot isolation has read markers, promotion and a read-only optimization, where real
  databases have had bugs. It is decided entirely at commit against a log of concurrent commits, so no
  conflict flags are kept on open transactions.
- **Range locks** are a list of ranges plus an exclusive lock on the scanning transaction, on which inserters
  queue. One lock table then serves rows, ranges and the latch.
- **Deadlock victim.** Aborting the requester is simplest. The youngest was chosen because it sometimes
  aborts a statement that is already blocked, as real databases do, and the scheduler must handle that.
- **Garbage collection** pops a queue of versions in timestamp order. Pruning a chain on each write would be
  quadratic under a long-lived snapshot.

## Evidence

`EngineModelTest` keeps a copy of the database per commit, predicts every read, searches the exact dependency
graph (predicates included), and checks after each step that `WAITS` lists exactly the unanswered sessions and
is acyclic. With `-Dstandin.seedCount=2000`: 24 million steps, 2,180,653 commits and 949,273 blocked
statements over six combinations of engine and levels, with no violation. It found no fault on its first run
either, which proves little by itself, so the test also requires the model to detect ten of the bugs.

## Rules that make replies repeatable

Without noise and the two coin-toss bugs, replies depend only on the order of requests:

- The first data statement takes the snapshot.
- Lock queues are first-in first-out, with upgrades at the front. Waiters continue in the order of their grants.
- A deadlock is resolved before the next request is read. The victim is the transaction of the cycle that began last.
- `WAITS` lists each waiter with every conflicting holder and every conflicting waiter ahead of it.
- Garbage collection runs every 256 commits. A snapshot more than 100,000 commits old is aborted.
- `RESET` removes the keys and keeps the commit counter.
