# The recovery gate

## Problem

An earlier experiment showed that Ratis and SOFAJRaft both lose an acknowledged write when a replica returns with an old
disk. The prototype gate polled a majority of open peers and then accepted appends at or above their highest term. It
had a known hole with five replicas: A votes for C, is rolled back, helps the old leader commit, and C then wins with the
forgotten vote. Only a wait of one election timeout made that unlikely.

## Options

| Option | Result |
|---|---|
| Keep the wait | Rejected: a paused candidate defeats any wait. |
| Attach a vector of start numbers to every vote and acknowledgement, and discard superseded ones | Not built. Ratis counts votes and match indexes internally, so a counted vote cannot be withdrawn without a fork. |
| Count a closed replica toward no quorum until others have committed its nonce | Chosen. It needs one flag in the append reply, and the leader's appender does not raise the match index. |

The chosen rule made the warm start simpler than the prototype: it needs no wait and no polled term. Reports only decide
whether a cold start is necessary.

## Simulation

`GateSimulation` runs the real `RecoveryGate` on a textbook Raft with no clock, 4,000 steps a seed. It checks election
safety, leader completeness, state machine safety, catch-up before opening, and recovery after the faults end.

| Gate | Seeds for each size | Violations, 3 replicas | Violations, 5 replicas |
|---|---|---|---|
| The real one | 50,000 | 0, with 80,965 recovered rollbacks | 0, with 57,135 |
| None | 10,000 | 2,696 | 2,718 |
| Counts a closed replica's acknowledgements (the prototype's hole) | 10,000 | 0 | 12 |
| Cold start with a majority instead of all members | 10,000 | 215 | 11 |

## What went wrong on the way

- **The first simulation could not find the hole:** 0 of 3,000 seeds, with one shared message pool and partitions redrawn
  at random. A passing run of the real gate meant nothing then. I changed four things together: per-link queues that keep
  old messages, partitions that move one replica at a time, a fault that rolls back a vote in an undecided election, and a
  check of each commit against later leaders that were elected before it. That gave 5 of 3,000.
- **I expected the hole with three replicas too.** It does not exist there: a majority of peers is all of them, and that
  includes the candidate.
- **Three liveness failures were the model's fault.** Without a pre-vote, a restricted candidate never learned the current
  term. The model now has an equivalent.
- **One was real** (1 in 200,000 seeds). I added a rule that a cold start stops when a majority has empty or corrupt logs,
  so that unmounted disks do not silently become an empty cluster. If that majority appeared after the replicas were
  already restricted, they waited without saying why. The status now names the cause. The rule also stops when one
  erased replica meets one that never received an entry; the two cannot be told apart, and forcing is safe there.
- **The bounds of a cold start must be able to fall.** If the replica with the newest reported log is erased afterwards,
  no candidate could ever satisfy a fixed bound. Each complete set of reports is valid by itself, so the gate keeps the
  minimum.
- **A nonce needs compare-and-set.** A delayed registration from an earlier start could otherwise replace the current nonce
  and make stale blob receipts valid again. I found this by reasoning, not by test.

## Restarts while a member is lost

This section and the next describe the record in shared memory, which [the stop record](#a-restored-snapshot) replaced.

In a run on 400 machines, one replica was lost and a clean restart of another stopped the cluster until an operator forced
a cold start.

| Option | Result |
|---|---|
| A marker on disk at a clean stop | Rejected: an old copy of the disk has the marker too, and SIGKILL writes none. |
| Open at once if the disk covers a record in shared memory | Rejected: it skips the check of the blobs, and the record would need the vote's candidate. |
| Use that record as the bounds of the restricted state | Chosen. It adds no state to the gate, and the nonce and the blobs are handled as before. |

The record is named by the member's address. Naming it by the data directory would let an old copy match its own old
record. The same happens across two machines, so open peers must also confirm the record (next section).

With restarts that keep the record and reboots that lose it, 20,000 seeds for each size gave no violation (32,910 and 23,586
recovered rollbacks). Omitting the record of votes, of acknowledgements or of a leader's entries each loses a committed
entry in the simulation, which is a random search and not an exhaustive one.

## A replica that returns to its old machine

In e7dfb81, a peer confirmed the nonce that it had applied. A replica could move, vote and acknowledge on the new machine,
return, and be confirmed by a lagging peer. `RejoinModelTest` searches a bounded model breadth first and finds that case.

| A peer confirms | Result |
|---|---|
| the applied nonce | Unsafe with 2 faults: the peer has stored the new nonce, but has not applied it. |
| the latest nonce in its log | Unsafe with 3: after a cold start, the new machine acknowledges before any nonce is logged. |
| the record of the latest reply to its poll | Unsafe with 2: the reply can be delayed past the move. |
| also a record that a closed replica has inherited | Unsafe with 2: the returned replica vouches for itself. |
| the record of a reply, unless a start with another record has polled since the request | Chosen: no violation. |

Each recovery on another machine polls a majority of the other replicas before it counts, and that intersects the
confirming peers. The cost is that open replicas keep polling, twice a second. Removing the rejoin was the fallback.

| Faults | Terms | Entries | States without a violation |
|---|---|---|---|
| 2 | 2 | 3 | 56,828 |
| 3 | 1 | 2 | 86,047 |
| 2 | 3 | 4 | 218,277 |
| 3 | 2 | 2 | 728,309 |
| 4 | 1 | 2 | 938,093 |

The test runs the first two rows. I stopped a search with 3 faults, 2 terms and 3 entries before it finished.
The model has three replicas and atomic exchanges. Five replicas and delayed messages are covered only by the random
simulation, which now moves replicas too.

Two counterexamples were errors of the model. Its ideal peer confirmed a record that a restricted start elsewhere had
superseded, so I made the invariant stricter. And a replica could open without a message from the term that committed its
nonce. The first model had 393,548 states for one fault; it needed a single witness and appends merged with their sending.

## A restored snapshot

An outside check of 2ad86e63 restored one replica's disk together with its record in shared memory, while one peer lagged and the
third was down. The lagging peer confirmed the record, and 72 of 350 acknowledged findings were lost. I had assumed that nothing
rolls shared memory back, and so had the model. With one more transition, which restores both, the old model found it in three
steps: the leader sends a command to 1, is restored, and rejoins through 2.

The lagging peer B cannot tell these two executions apart:

1. C dies. Later A is killed, and starts again.
2. B is cut off from C, and later from A. A and C commit entries. C dies, and A is restored to the moment of that cut.

So no rule can let A rejoin after a crash unless it trusts a clock or A's machine, or A gives up something beforehand.

| Option | Result |
|---|---|
| A peer remembers the highest bounds that it has seen in the record | Rejected: in execution 2 it has seen nothing newer than the snapshot. |
| Bind the record to the boot id and its inode's change time | Rejected: it detects a copied file, but not a snapshot of a virtual machine. |
| A promises B to form no quorum with the silent C until B agrees | Not built. It is safe after a crash, but a partition that moves from C to B would stop a healthy majority. |
| A clean stop tells both peers, and either may confirm | Unsafe with 2 faults: A rejoins through C, commits, is restored, and rejoins through B. |
| A clean stop names its witnesses, and all must confirm that no other start has polled them | Chosen. |

The record is now a file on the disk, which I had rejected because an old copy has it too. That is harmless once the witnesses make
it single-use. It removed the file in shared memory, a write before every acknowledgement, and the polling between open replicas,
and it survives a reboot. The cost is that a crash of a second replica of three is an outage again.

| Faults | Terms | Entries | States without a violation |
|---|---|---|---|
| 3 | 1 | 2 | 207,837 |
| 2 | 2 | 3 | 372,648 |
| 2 | 3 | 4 | 2,210,168 |
| 3 | 2 | 2 | 2,642,324 |

Both peers are real witnesses in this model, and the old design is one of its planted defects. The simulation, whose rollbacks now
restore the record too, had no violation in 20,000 seeds for each size (32,631 and 20,237 recovered rollbacks).

I found one hole by reading: the shutdown hook and `close` both stop the replica, and two records of one start could name different
witnesses, which is the unsafe fourth option. The gate now creates one record at most.

## A report without a quorum

`submit --wait` used to exit with 3 after 15 minutes and leave a report in the state `fuzzing`. It now stops waiting at the
campaign's deadline and reads the most advanced open replica. A closed replica can have an old disk, so it does not answer.
If no open replica holds as much as the last report, that report stays. Either one gets the state `incomplete`.

With three replicas, killing two gave exit code 1 with the case and the histories; killing all on a clean target gave 3.
