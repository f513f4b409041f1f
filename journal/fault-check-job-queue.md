# The fault check after the job queue

## Problem

The coordinator, the worker and the shrinker were rebuilt, and the [fault check](fault-check.md) was ported by renaming.
It also had known gaps: one bug with six features disabled, and a rule against lost shrinks that exempted every flaky or
unlabeled finding. This review was done separately from the rebuild.

## Promises and rules

The promises in [fault-check.md](fault-check.md) still apply. The port had dropped no rule, but three no longer described
the product, and the new mechanisms had none.

| | Promise | Rule now |
|---|---|---|
| P1 | Every sighting is stored, or stands behind a stored finding | new: no lost sighting; a result follows a finding of every key that it counts, not only of those offered |
| P1 | A restart without a reboot rejoins at once, but not on an old or empty disk | new faults: the replica reaches only a minority that lacks acknowledged findings |
| P2 | Stored proofs hold | new: checkpoints are verified too |
| P3 | A label follows from its counts | the sequential series replaces 20 of 20 or 36 of 40; a case must replay with its signature, not only its type |
| P4 | Reassignment only after the lease timeout | seeds as before; another job gets a second holder only after 2 s of silence or a revocation |
| P5 | No shrink is lost | no finding ends as `not-reproduced`, `not-minimal` or `failed`; every cause has a case; a duplicate has a reported finding of its variant |
| P5 | A drained campaign has shrunk and labeled everything | now required of a resumed campaign, because a drain skips variants and labels by design |
| P5 | 1-minimal | no single removal leaves any anomaly, on the stand-in without noise |
| | `max_instances` holds for each host | new: overlapping leases |

Two rules are weaker than before. A case of 140 or more steps may be `flaky` with passing counts, because its counts
include hits with a retried transaction. The harness resumes a campaign that ends with a finding that awaits a retry; in an
ordinary night such a finding stays pending in the report.

## Defects

1. **P5, by reading.** Resuming a campaign ran none of the jobs that its drain had skipped, so the farm could never finish
   them. A resumed campaign now waits for them.
2. **P3, runs 8 and 10.** Findings were `flaky` with 10 hits of 10. Their counts now omit hits with a retried transaction.
3. **P5, from run 8's checkpoints.** A checkpoint can fail by chance, and a worker retried only the checkpoint. It now returns
   to the finding, as `shrink` did.
4. **The audit, runs 8, 10 and 13.** It replayed checkpoints without noise, but four had been recorded with a timer abort, an
   unknown commit, a dropped connection or a background task. Exempting them was rejected. The audit now repeats the recorded
   aborts, and tries the task at each index; the stored proof must still hold. It does for all four, in the saved records.

In run 10 a finding first reduced at its fourth attempt, so a resumed campaign makes four and not three.

## Runs

Each run had two workers and shared an 8-core machine with one or two others. *Three bugs* are `lost-update`, `read-skew`
and `gc-ignores-readers`. Campaigns last 5 s unless stated.

| Run | Seed | Replicas | Cores | Target and settings | Findings | Cases | Time | Violations |
|---|---|---|---|---|---|---|---|---|
| 1 | 1 | 3 | 2 | three bugs | 546 | 14 | 208 s | 0 |
| 2 | 2 | 5 | 6 | three bugs | 698 | 19 | 157 s | 0 |
| 3 | 3 | 3 | 4 | three bugs, drift 3, unknown commits 0.2 | 695 | 21 | 184 s | 0 |
| 4 | 4 | 3 | 4 | three bugs, `max_instances: 3` | 770 | 22 | 185 s | 0 |
| 5 | 5 | 3 | 4 | six bugs, 30 s, runs of 50,000 operations | 1,055 | 20 | 233 s | 0 |
| 6 | 6 | 5 | 4 | three bugs, two rounds, further kills | 1,368 | 37 | 341 s | 0 |
| 7 | 8 | 3 | 3 | three bugs, `max_instances: 1` | 761 | 9 | 359 s | 0 |
| 8 | 7 | 3 | 5 | four bugs, 20 s, drift 10, unknown commits 1, dropped connections, background gc | 1,757 | 28 | 533 s | **8**: defects 2 and 4 |
| 9 | 1 | 3 | 2 | as run 1, with generator format 2 | 633 | 18 | 250 s | 0 |
| 10 | 10 | 3 | 3 | three bugs, drift 3, background gc | 703 | 19 | 229 s | **2**: defects 2 and 4 |
| 11 | 9 | 3 | 3 | three bugs, 60 s, lease timeout 60 s | 1,687 | 14 | 371 s | 0 |
| 12 | 11 | 3 | 3 | four bugs, 20 s; one case has 259 operations | 735 | 15 | 356 s | 0 |
| 13 | 7 | 3 | 5 | as run 8, after the fixes of defects 2 and 3 | 926 | 22 | 305 s | **1**: defect 4 |
| 14 | 10 | 3 | 3 | as run 10, after those fixes | 568 | 18 | 208 s | 0 |
| 15 | 12 | 5 | 5 | three bugs, two rounds | 1,332 | 35 | 325 s | 0 |
| 16 | 13 | 3 | 3 | three bugs, `max_instances: 2` | 803 | 12 | 214 s | 0 |
| 17 | 1 | 3 | 2 | as run 1, on a shared 32-core machine | 582 | 14 | 251 s | 0 |
| 18 | 1 | 3 | 2 | as run 1 | 528 | 14 | 211 s | 0 |
| 19 | 15 | 5 | 6 | the target of run 5 | 917 | 21 | 287 s | 0 |
| 20 | 14 | 3 | 3 | three bugs, `max_instances: 3` | 664 | 17 | 202 s | 0 |
| 21 | 7 | 3 | 5 | as run 8 | 964 | 24 | 401 s | 0 |

Runs 18 to 21 used e21620a.

In run 11 a dead worker's jobs had a second holder after 4 to 12 s. Its seeds were leased again after 84 s, which includes
time without a leader and the wait for a slot.

Not covered: more than one machine, power loss, crashes and hangs of the target, and retests.

## The SQL tests

`CLEAN_RUN_COUNT` is 3 again. The read skew that 7e04c38 filtered out is shrunk again, beside the one that replaced it. Neither
keeps its name: plain 1-minimality gave a lost update of 4 operations and a phantom of 3. The test had therefore begun to fail,
and now requires a read skew's case to have the class G-single. Other anomalies must keep their names.
