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

## The check after races, batches and target faults

Priorities, the reducer and the classifier had changed, and batches, default race runs, backdate jobs and target faults were
new. This review too was done separately from those changes. Runs 22 to 34 used 7b7066c, at most three at a time on an
8-core machine. No rule or timeout was changed.

*Six bugs* are here the three bugs with `publish-before-install`, `delete-erases-stamp` and `locking-read-latest`. Two variants
of the harness were temporary, and are not in the repository:

- *Bundles:* a correct build precedes each broken one under the same name, so that backdate jobs run. In run 29 all seven
  named the right pair of builds.
- *Durable:* the `durable` engine with `faults: [kill]` under `strict-serializable`, and three slots a worker. The audit's
  plain client also kills and restarts the target.

| Run | Seed | Replicas | Cores | Target and settings | Findings | Cases | Time | Violations |
|---|---|---|---|---|---|---|---|---|
| 22 | 1 | 3 | 4 | three bugs | 475 | 15 | 161 s | 0 |
| 23 | 23 | 3 | 4 | three bugs, drift 3 | 588 | 16 | 182 s | 0 |
| 24 | 24 | 5 | 4 | three bugs | 575 | 20 | 198 s | 0 |
| 25 | 25 | 3 | 4 | six bugs, 20 s | 756 | 21 | 187 s | 0 |
| 26 | 26 | 5 | 4 | six bugs, drift 3 | 859 | 26 | 224 s | 0 |
| 27 | 27 | 3 | 4 | three bugs, drift 10, two slots a worker, `max_instances: 3` | 955 | 23 | 235 s | 0 |
| 28 | 21 | 3 | 8 | durable, 10 s: `delete-only-unflushed`, `rollback-replayed`, `checkpoint-drops-open-writes` | 633 | 11 | **drain timeout** | **18**: items 5, 8 and 9 |
| 29 | 22 | 3 | 8 | bundles, three bugs | 787 | 14 | 227 s | 0 |
| 30 | 30 | 5 | 8 | durable, 20 s: `compaction-drops-tombstones`, `transaction-id-reuse`, `torn-tail-kept` | 771 | 10 | **drain timeout** | **5** in a partial check: items 5 and 10 |
| 31 | 31 | 5 | 4 | three bugs, two rounds, further kills | 1,369 | 29 | 362 s | 0 |
| 32 | 32 | 5 | 4 | bundles, six bugs, drift 3 | 646 | 19 | 221 s | 0 |
| 33 | 33 | 3 | 4 | six bugs, 30 s, runs of 50,000 operations | 1,336 | 34 | 258 s | 0 |
| 34 | 7 | 3 | 4 | four bugs, 20 s, drift 10, unknown commits 1, dropped connections 0.1, background gc 50 ms | 905 | 24 | 350 s | **1**: item 6 |
| 35 | 21 | 3 | 8 | as run 28, after the fix of item 5 | | | stopped in its drain | 0 in a partial check |

Two earlier trials of the variants gave no verdict: one was stopped, and the other reused an idempotency key.
A partial check covers the final state and the cases of the finished campaigns, without the workers' logs or the checkpoints.

5. **P1 and P5, runs 28 and 30; fixed.** The checker named `read-committed` as the weakest model of every `lost-commit`, but
   the loss of a blind delete is proved only under a real-time model. The verifier rejected that proof. The coordinator
   therefore refused the findings, and their sightings were lost, which also broke a rule of P4. The shrinker counted such a
   replay as a miss, so 5 of 16 audited cases kept a read before their delete and were not 1-minimal. With the fix, the one
   case that was shrunk again went from 4 operations to 3. Run 35 had no refused finding, and its 3 audited cases were
   1-minimal.
6. **P5, run 34; open.** A campaign finished with a race's finding that was never leased. It is reported as pending. Since
   2e5aa98 a drain does not wait for such a finding once another has a cause, but the rule requires a case of every finding's
   cause. A bug that only races show can thus stay without a case beside an ordinary one. No other run had a race's finding;
   `ClusterFaultIT` can fail if it gets one.
7. **The drain timeouts.** The upload load adds hundreds of copies of a finding, and each reduction with a kill needs fresh
   instances: run 28 reduced 1 to 2 a second. Restarted on its disks, it finished 193 s after the timeout of 4 minutes, and
   that complete record was checked. Run 30 was not finished.
8. **A rule, run 28, twice; open.** A publication was leased without `has_checkpoint`, because the reduced schedule (3
   operations) was smaller than the last acknowledged checkpoint (4 or more). No progress was lost; the rule lacks this case.
9. **The audit, run 28.** 11 of 2,105 checkpoints did not replay. The temporary client omitted the steps of killed sessions,
   which shifted the proofs' indexes. With those steps recorded, 9 hold. The other 2 are unexplained: they have raced steps,
   which the client releases one after another.
10. **Run 30.** Two findings were `not-reproduced`. The timeout came before the harness would have resumed their campaign.

Not covered: a complete durable run that passes, replicated targets, cases of races, retests, several machines and power loss.
