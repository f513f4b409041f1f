# Corrupt and full disks

## One recovery path

Ratis refuses to start on a corrupt segment and never recovers from a failed write. I considered three responses.

| Option | Result |
|---|---|
| Exit and let an operator or a service manager act | Rejected: a full disk at night would end the campaign. |
| Discard the whole Raft directory on any corruption | Rejected: a power loss can leave a torn last entry on every replica at once, and all would erase themselves. |
| Cut the log at the first bad entry, and replace the Ratis server within the process after a failed write | Chosen. Both are rollbacks, which the gate already handles. |

## Faults that the tests found

1. **A corrupt length looked like a torn append.** My first rule was that an invalid entry followed only by zeros is
   torn. A flipped length byte pointed past the end of the data, so a single-replica group dropped acknowledged entries
   and opened. The scan now looks for a valid later entry at every offset, and a test flips every byte of a segment.
2. **With all disks full, the group never recovered.** The fault test filled only a minority, with `prlimit`. A manual run
   on three tmpfs mounts filled all of them: Ratis could not write its vote, its election thread ended, and the replica
   stayed a candidate for good. There is no callback for that. A timeout would misfire after SIGSTOP, so the replica checks
   for a candidate without an election thread. In the same run after the fix, writes resumed once space was freed, and
   none of 77,735 acknowledged writes was missing on any replica. That run also paused the leader for 65 s.
3. **A follower with a full disk stayed open.** In a 12-round run with five replicas, every transfer to one follower failed
   for a minute while it reported itself healthy. Its own log output was lost to the same limit; the leader's log fits a
   snapshot that could not be stored. No data was at risk. Any failed write of a vote or snapshot now closes the replica.
4. **The test's own ports were not reserved.** A longer run failed at its first start, because a port that the test had
   obtained and released was assigned again before the replica bound it. `run` chose its ports in the same way. Ports are
   now left in TIME_WAIT: of 20,000 later binds, 149 took one of 50 released ports, and none took a reserved one. With
   that, two rounds of every fault passed for 3 and for 5 replicas (seed 7).

## Hazards found by reading Ratis, guarded without a reproduction

- It acknowledges entries that are already in its cache without waiting for their fsync, and treats entries that a killed
  process left in the page cache as durable.
- It does not fsync an installed snapshot before it deletes the log.
- It keeps a conflicting log that extends past an installed snapshot.
- An out-of-order snapshot chunk stops the follower's election timer.
- A second snapshot that arrives while the first is loading is never loaded.

## Blob deletion

Reference counts would have needed a retain and a release call at every place in the coordinator that adds or drops a
blob, and one missed call loses data or leaks it. The application instead lists what it references, and the replica
sweeps. A grace period alone would race with a slow commit, so the grace period is counted in epochs that the log
advances: the same log position expires a receipt and releases its pin.

## Blob receipts and collection

The leader streams a blob to every member and commits the command with the receipts of the first majority. Two checks
in the state machine reject a command whose blobs may be gone; the leader then collects new receipts.

| A receipt names | It is rejected when | This prevents |
|---|---|---|
| the issuer's start nonce | the issuer has registered a later nonce | counting a copy that a rollback removed |
| a collection epoch | the epoch has advanced twice | a commit racing with the deletion of an unreferenced upload |

Every 2 s, or up to 30 s with very many blobs, each replica compares its files with the blobs that the application references. It fetches the missing ones,
and deletes unreferenced ones after one to three epochs of 10 minutes. Every read verifies the hash and replaces a
corrupt copy from a peer. A scrub at each start and every hour verifies all blobs; the gate waits up to 5 s for the
first one.

## Changes to the behavior of Ratis

| Ratis 3.3.0 | Here | Class |
|---|---|---|
| no directory fsync after a vote or a new segment; no fsync of an installed snapshot | fsynced before the reply | `LogDirectorySync`, `RatisStateMachine` |
| a follower whose log went backwards never catches up | the next index follows the follower's replies | `GatedLogAppender` |
| linearizable reads can be stale on a deposed leader | reads go through the log | `RaftReplica` |
| a process pause of 60 s closes the server; snapshots are off | never closes; snapshots are on | `RatisProperties` |
| a corrupt segment prevents the start | the log is cut there | `LogRepair` |
| a failed write ends the log or the election thread | the server is replaced within the process | `Supervisor`, `RaftNode` |
