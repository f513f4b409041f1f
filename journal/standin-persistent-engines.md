# The durable and replicated stand-in engines

This entry says nothing about the mechanisms of the reserved bugs.

## Problem

The fault search needs targets that survive SIGKILL, start in about 100 ms, fail over in a fraction of a second, and
are certainly correct without their bugs. Otherwise a finding cannot be told from a false alarm.

## Design

- **`durable` extends the locking engine.** In-place updates force the log to interleave open transactions, and a
  checkpoint to carry them over. That is where the public reports have their bugs. Logging whole commits of the
  multi-version engine would have been shorter, and would have had no place for three of the six development bugs.
- **`replicated` has no threads and no clock.** It reacts to messages and 25 ms ticks on the server's event loop, so
  one simulation drives the same code, and a starved process does not take its peers for dead.
- **Leaders are predictable.** Each shard has a preferred node, timeouts are ordered instead of random, and leadership
  returns after a fault. This makes cases easier to replay than on etcd, whose first leader is random. Figures for
  flakiness on the stand-in are therefore optimistic.
- **Shards are prepared one after another.** That costs a round trip for each, but lock waits cannot deadlock, so the
  leader can defer a conflicting call instead of aborting it. Replies without faults then do not depend on whether the
  previous commit's second phase has finished.
- **`RESET` is a conditional log entry.** A retried call can arrive after `RESET` and repeat an acknowledged commit, and a
  late copy of `RESET` can delete newer rows. Each would be a false alarm. Shards keep the highest discarded
  identifier of each node, and `RESET` carries the version that it read.
- **No fsync.** SIGKILL keeps the page cache, so it would change no outcome.

The alternatives named here were rejected by reasoning, not built.

## Evidence

`FaultSimulationTest` runs random requests, deliveries, ticks, kills, crashes inside disk writes, pauses, stalls and
resets, checks the history as strictly serializable, and requires a commit on every node 2 s after the last fault.
With `-Dstandin.seedCount=12000`:

| engine | commits | faults | anomalies or failed recoveries |
| --- | --- | --- | --- |
| `durable` | 2,083,391 | 2,225,460 | 0 |
| `replicated` | 792,391 | 2,223,447 | 0 |

The count includes faults that change nothing, such as the kill of a node that is down. The same simulation detects
six sampled development bugs.

On one loaded core `durable` is ready after 103-131 ms. Three `replicated` nodes that share it are ready after
437-547 ms, and a transaction on three shards takes 3.2-4.6 ms.

## Bugs

There are 27, of which 9 are reserved. They were written without reading the fault search. Most were derived from
excerpts of the reports that the manual cites; for the others a related report was looked up afterwards, or none was found.

With all bugs on, a broad bug takes every other bug's 1-minimal case. "The last commit is never flushed" would have
explained nearly every durable case, so it became "a commit of only deletes". `FaultScriptTest` therefore runs each script
four times: with its bug, with none, with all, and with all others. That found:

- Two bugs whose symptom was a nil read of a key that had also been deleted. The checker could not prove that, so both were
  replaced. It has since learned to (checker-version-orders.md).
- One bug that masked another, because both changed one table.
- A lagging follower cannot validate a stale read of one shard: the second read's heartbeat carries the commit index.
  The script needs two shards.

A bug can make a leader contradict an entry that a follower has applied. Real systems crash there. This replica discards
its log and catches up, so that one bug does not end every run.

## Start time

The class archive was first trained on `serializable` alone. With `replicated` too, three nodes need 350-460 ms of CPU
time to start instead of 520-710 (six alternating starts each); `serializable` needs 60-100 instead of 80-110.
