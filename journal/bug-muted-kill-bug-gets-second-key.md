# A muted stale replica got a second key after a kill

- **Found by:** an independent model tester. [The fix for partitions](bug-muted-fault-bug-gets-new-key.md) had not covered it, and 9b318ea1 has it too.
- **Symptom:** A replica served a stale snapshot while its primary was killed. The bug had the groups "needs a kill" and "needs a kill and a read during the fault". With one of them muted, a later night of the same build exited with 1.
- **Cause:** A `start` step ends a kill, but does not wait for the node. In "kill 1; start 1; `BEGIN` on node 2", the primary does not serve yet, but the read counted as one after the fault.
- **Fix:** A read is also during the fault if a node was restarted, and neither a wait for a recovery nor a request to that node has followed. The existing experiment then inserts the wait, and removes the condition if the failure stays.
  So a lost commit keeps its key, and so does every bug of a single node.

| option | why not |
| --- | --- |
| End the fault in `FaultLog` only at the recovery. | The checker, the audits and the replays read the same ends, and would change with them. |
| Require a wait for the restarted node itself. | The experiment waits only for the reader's node, so its own schedule would count as a read during the fault. |

- **Result:** The tester's three nights exited with 1, 0 and 0, with one group. Before, the same first seed gave two groups. That is one sequence.
- **Stored mutings:** The rule of `OutdatedKeys` for partitions now holds for every fault.
- **Cost:** Up to two more replays for such a classification. A muting from before format 6 of a lost commit after a kill also covers a stale read during a kill, if the muted build has that bug and no campaign of that time showed it.
- **Tests:** `PartitionCauseTest.staleSnapshotHasOneKeyUntilThePrimaryHasRecovered` and `GateTest.mutingOfFormat5CoversTheKeyThatAReadDuringARestartGetsNow`.

## Do the two fixes merge bugs?

"Before" is today's code without this fix and the one for partitions. Each figure is from one run on four shared cores.

**The stand-in `replicated`.** The smallest known case of each of its 15 bugs that need a fault was replayed in the sandbox and classified. All 15 keys and variants are equal before and after, so these forms merge nothing new.
They have 11 keys. These bugs shared one already:

| key | bugs |
| --- | --- |
| `wrong-version+fault:kill` | `unflushed-log-tail`, `last-id-reused` |
| `wrong-version+unreachable-node` | `ack-by-index`, `unilateral-abort`, `late-commit-accepted` |
| `wrong-version+unreachable-node+read-during-fault` | `isolated-leader-reads`, `lease-counts-ticks` |

The benchmark `groups` fuzzed eight of them for 30 s each, and sighted only `isolated-leader-reads`, with the same key. **So the forms that fuzzing gives on the stand-in are hardly measured.**

**The tester's C++ store with two nodes.** `groups` reduced the same 19 sightings of five bugs with both versions. A key is `wrong-version` and the fault, with R for a read during the fault and S for a reused session.

| bug | fault | before | after |
| --- | --- | --- | --- |
| a restarted mirror omits fetched entries | kill | plain (4) | plain (4) |
| a restarted mirror skips a gap | kill | plain (1), timed out (1) | plain (2) |
| stale snapshot | kill | R (1) | R (1) |
| stale snapshot | partition | plain (1), R (1), S (2) | R (4) |
| stale snapshot, only in a used session | partition | RS (2), S (2) | RS (4) |
| a replica freezes after a timeout | partition | plain (1), S (1), RS (1), timed out (1) | plain (1), S (1), RS (1), a hang (1) |

No two bugs share a key that had none in common. The stale snapshot no longer shares one with the last two bugs.
**The frozen replica still has four groups,** so its muting can miss a later form (known-3): the fault that sets it off can overlap the reader or precede it.
