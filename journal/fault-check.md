# Checking the guarantees from outside

## Problem

The replication module has its own fault tests, and the coordinator's state machine has a simulation. Neither runs real
workers against real coordinators, and both were written together with the code that they test. The fault check was written
separately, from the design and the documents. It treats the cluster as a black box.

## What is promised

| | Promise | Source | Checked by |
|---|---|---|---|
| P1 | An acknowledged finding survives crashes, pauses, partitions and power loss, and bad disks on a minority | design, guarantees.md | later lists; downloads; each replica's files |
| P1 | The history stays the uploaded bytes; corrupt copies are repaired | http-api.md, replication.md | SHA-256 of downloads and files |
| P1 | `duplicate` needs a durable finding of that shape | design, http-api.md | offers against uploads |
| P1 | A full disk never acknowledges | replication.md | the same rules while a disk is full |
| P1 | Reads are linearizable, also on a deposed leader | http-api.md | every read against every earlier reply |
| P2 | A confirmed case has a verified cycle of read and write edges | design | the verifier on each case |
| P3 | Labels follow from counts; no series is repeated | design, shrinking.md | counts against workers' reports |
| P4 | No seed is dropped; every seed is accounted for | design, http-api.md | every ledger against leases and reports |
| P4 | A result is counted once; a late one is fenced | design | statuses; the campaign's statement count |
| P4 | A result is recorded only after its offers are settled | design | sightings against uploads |
| P4 | A worker loses its tasks after 60 s of silence, and not before | design, guarantees.md | reassignments against heartbeats |
| P4 | Offline seeds are counted once | workers.md | totals |
| P5 | The best schedule never grows; another worker resumes from it | design, http-api.md | every size against every earlier one |
| P5 | Checkpoints and cases fail; cases are 1-minimal | design | replays by a plain RESP client |
| P5 | A shrink is delayed, never lost | design | the states of a drained campaign |
| | A majority keeps serving while a minority is faulty | replication.md | uploads during each fault |

Not checked here: access control, bundles, membership changes, backups, retests, clock skew between machines, and a full disk
on a worker. P2 is checked only on cases, with the product's own verifier.

## Method

**Where to record.** A recording proxy in front of each replica would need the TLS keys and would not see what a worker
sights during an outage. The record is therefore a log in the API client. A line is written before a request is sent and
without buffering, so a killed worker leaves the requests whose outcome is unknown. The final state is a set of ordinary reads in
one more such log, so the checker needs only a directory.

**Totals.** The coordinator stores no result for each seed, so double counting cannot be read off. Runs differ in their
statement counts, however, so the campaign's sum is a checksum of which results were counted.

**Load.** Flood control makes real uploads rare: the first cluster run had 226 in ten minutes, so a power loss seldom
follows one closely. `upload-copies` was added for the second run, which had 2,058 in four minutes.

## Results on separate machines

13 virtual machines: a group of 5 and a group of 3 coordinators with 2 cores each, TLS, the real 60 s lease timeout, and
6 or 8 slots for each group. Power loss discards unsynced writes and closes no connection.

| Run | Faults in each group |
|---|---|
| A, 11 campaigns, 5 bugs | power loss of the leader, of one follower, of all replicas (3 times) and of workers; 3 partitions and 3 one-way partitions; workers cut off for 80 s; old, empty, corrupt and full disk (a real ENOSPC) and SIGSTOP on the leader; old and full disks on followers |
| B, 1 campaign, 2 bugs, upload load | partition and then power loss of the leader; power loss of all replicas (4 times) and of all workers; 3 partitions and 3 one-way partitions |

| Run | Replicas | Findings | Cases | Seeds, leased + offline | Rule applications | Violations in the record |
|---|---|---|---|---|---|---|
| A | 5 | 226 | 219 | 97 + 12 | 111,303 | 0 |
| A | 3 | 224 | 221 | 100 + 26 | 122,326 | 0 |
| B | 5 | 2,058 | 48 | 544 + 208 | 90,857 | 2: leases ended early (defect 1) |
| B | 3 | 1,399 | 44 | 335 + 296 | 70,822 | 0 |

Afterwards every replica had the file of every uploaded history. Replies to workers paused for at most 2.8 s when a leader
failed, and for 9 to 16 s when all replicas lost power and were started again 3 to 5 s later. In run A a dead worker's task
was leased again 60.9 s or more after its last heartbeat. The worst was 239 s, because eleven campaigns shared eight slots.

All 92 cases of run B and their checkpoints fail under the plain client, and the cases are 1-minimal. Run A's replays are
under defect 4.

## Results on one machine

`ClusterFaultIT`, with an 8 s lease timeout, on a 32-core machine with a load average of 60 to 180 from other work.

| Build | Replicas, rounds, bugs | Findings | Cases | Result |
|---|---|---|---|---|
| before the fix of defect 3 | 3, 1, 1 (twice; once on 2 shared cores, in 304 s) | 514, 501 | 21, 23 | passed |
| the same | 5, 2, 1 | 1,204 | 39 | passed |
| the same | 3, 2, 3, with 16 more kills after a checkpoint | 1,412 | 107 | passed; 31 shrinks lost their worker |
| after it | 3, 1, 1 | 440 | 31 | failed: 3 cases (defect 4) |
| after it | 5, 2, 5 | 1,025 | 126 | failed: 3 cases (defect 4) |
| 20eb8cf | 3, 1, 1 | 400 | 21 | passed in 106 s; 8 findings not minimal |
| 20eb8cf | 5, 2, 5 | 867 | 99 | passed; 3 findings not minimal |

Most shrinks here store only one checkpoint, so long chains of checkpoints are barely exercised. The checker read 400 copied
worker logs (690 MB, 500,000 calls) in 24 s.

## Planted faults

Each was a temporary patch of a copy of the build.

| Patch | Run | Reported |
|---|---|---|
| blobs are not fsynced | the faults of run B, 3 replicas | P1: all replicas lost 1,442 blobs, and the first download of the final state never succeeded, so all 1,435 histories count as not downloaded |
| an expired seed counts as completed and is not leased again | `ClusterFaultIT` | P4: 2 completed seeds that no worker reported; totals too low |
| an expired shrink loses its checkpoint | the same run | P5: a shrink restarted without its checkpoint; 3 reads of a schedule that had grown |

## Defects found

1. **Leases ended after 54.7 s** (run B), although an outage of 10 s should have delayed them. The cluster clock follows the
   timestamps of commands, and took a step back of over 5 s for a new leader with a slow clock. An upload is stamped before
   its blobs are replicated, so one that was held up by a partition set the clock back, and the next command added 5 s. Twelve
   slow uploads between two heartbeats would have expired every live worker. Only ticks can now set the clock back. The
   cause was found by reading the code and is reproduced in `LeaseRulesTest`; run B was not repeated.
2. **Five lost workers ended a shrink for good,** even if each had stored a smaller checkpoint. This came from comparing P5
   with the limit on attempts, not from a run. An attempt that stores a smaller checkpoint now resets the count. Five
   failures without progress still end it, because the finding may be what kills the workers.
3. **Findings on a target without noise ended as not reproduced:** 10 of 450 in run A and 20 of 112 in run B. In the three
   that were examined, every reply was as recorded. The checker reports a sample of the cycles, and the sample of the stored
   prefix lacked the finding's own. No rule reported this; it showed in the counts of states. A replay now also counts if the finding's own proof
   holds on it, and the later runs had no such finding.
4. **Cases that the plain client did not reproduce.** In run A, 14 of 440 cases were `changed-reread` cases in which
   the checker found no such anomaly. That build masked transactions in short schedules too, which was fixed before run B; the
   five-bug run on 20eb8cf has none. The fix of defect 3 brought a similar fault: padded lost updates were published as
   1-minimal read skews, because the finding's own proof held on them and was lost with any step that it cited. A case is now
   published only if the checker reports its type. The others stay pending as not minimal, which was 3 of 102 and 8 of 29
   shrunk findings. Giving them the checker's type would be better, and is not built. Their checkpoints are real failures
   under another name, so the rule for checkpoints was changed: it verifies the stored proof on a new replay, and no longer
   asks the checker for the type. The rules for cases are unchanged.
5. **A request can wait 30 s after a power loss.** The client abandons a silent leader only for a different one. If the same
   replica leads again, a request in flight waits for its timeout: one upload took 64.8 s across two outages of 15 s. This
   costs time and breaks no guarantee. A late request is now also abandoned when a probe shows a higher term.
   That was not repeated on separate machines.

## Wrong guesses

- The first replays rejected 26 of run B's 92 cases, and the product's `replay` accepted the three that were tried. The audit
  was wrong: it gave a blocked step no reply position, so a blocked `COMMIT` counted as unanswered. That would also have made
  removals look harmless. It now resolves the positions as the reader of case files does.
- Replaying run A's cases with a later build's checker and verifier gave further rejections. Audit with the build that ran.
- Two replicas of run A ended with three empty blob files. The test had restored their old disks without fsync before a power
  loss. No finding refers to those blobs, and only referenced blobs are repaired.
- Defect 4 was first blamed on the checker, which reports lost updates only between consecutive writers. A patch for that
  changed no result on 20,000 random histories, and was dropped.

## After triage moved to the workers

An upload can now carry its reduction, so the rules that took a finding's cause from its reduce task also take it from the upload. Only an
upload that precedes the first acknowledgement counts, since the coordinator ignores a repeated one. New rules cover sample keys and masked cases.
The first version of the former demanded a finding of the same sample key behind each `duplicate`. It failed 1,402 times in
[a drill](farm-scale.md), because the protocol had meanwhile begun to limit each cause; it now accepts a finding of that cause, as the API promises.

Each configuration ran once, on three cores of a loaded machine, and none broke a rule.

| commit | configuration |
| --- | --- |
| 55a0f6e2 | `ClusterFaultIT` with its defaults |
| b741d3fa | five replicas |
| shortly before e89a6979 | `--drift 3 --unknown-commits 1 --dropped-connections 0.1`, two slots for each worker, and `max_instances: 3` |
| the same | the replicated engine with `stale-negative-cache`, under kills, pauses and partitions, in campaigns of 15 s |
| the same | an upgrade: the replicas of 2ad86e63 were killed after 25 s of a flood, with 35 findings and 13 unfinished tasks, and its workers 20 s later, with 45 files in their spools. The new version finished the campaign with 60 findings, 10 cases and one group for each of the two bugs |

A review of the other fault tests found three changes of what they demand:

- `RejoinFault` stops the replica with SIGTERM after the partition, instead of SIGKILL before it. That follows the narrower promise of the recovery
  gate. Its old and empty disks must stay closed as before, and `ProcessFaultIT` gained a restored snapshot.
- `QueueSimulationTest` lowered fuzzing's least share of the cores from 0.6, 0.75 and 0.85 to 0.55, 0.7 and 0.75, when further variants began to be
  published sooner.
- `NightOracle` at first accepted `undecidable` and exit code 3 on a correct build for any group, on the product's word alone. Since 03c6fbfe it
  demands a verdict for every case that is not flaky.
