# Repeating the check of the guarantees

The [first check](fault-check.md) preceded the standby slot, runs that end early, renamed cycles, screening and the
present task order. This one was made separately from that code and from the first check.

Commits: the review and the manual checks used 50049dd, and 3828551 after defect 2. The fault runs name theirs.

## What is promised

P1 to P5 as [the first check](fault-check.md#what-is-promised) lists them, and the statements of `guarantees.md`,
`cluster.md`, `workers.md` and `nightly.md`.

## Fault runs

`ClusterFaultIT` with new seeds, each run once, on 3 to 7 cores. The last two have every optional command on.

| Commit | Seed | Replicas, rounds, bugs | Workers killed | Findings | Cases | Seeds | Rule applications | Violations |
|---|---|---|---|---|---|---|---|---|
| 50049dd | 101 | 3, 1, 2 | 5 | 705 | 25 | 18 | 9,659 | 7 (defect 1) |
| 2786a66 | 202 | 3, 1, 5 | 11 | 621 | 31 | 33 | 8,740 | 0 |
| 2786a66 | 303 | 5, 1, 2 | 5 | 471 | 32 | 28 | 7,363 | 0 |
| 1b368b4 | 404 | 5, 2, 3 | 16 | 1,238 | 116 | 75 | 25,463 | 0 |
| 7b70446 | 505 | 3, 1, 3 | 9 | 488 | 60 | 55 | 12,221 | 0 |

In the last four runs, all 239 cases failed and were 1-minimal under the plain client, and 44 reassigned shrinks resumed
from their checkpoints. Most findings are the test's copies, which are saved and not shrunk.

## The drill on 400 nodes

The record of the [drill](farm-scale.md#the-drill), which ran 7e04c38, was checked with `check-record --replay`
on that build's stand-in: 400 worker logs, 110,164 calls and 167,079 rule applications.

| | Result |
|---|---|
| P1 | All 134 acknowledged findings were listed and downloaded at the end. |
| P2, P3 | All 96 cases had verified proofs, and labels that follow from their counts. |
| P4 | All 788 seeds were recorded once, 78 after a reassignment. No task was reassigned before 60 s. |
| P5 | The 96 cases failed and were 1-minimal, and all 150 saved checkpoints failed. **But 31 shrinks ended as not reproduced** (defect 3). |

The rules of that time reported no violation; defect 3 showed only in the counts of states. With the rule added for it, the
record has 25 violations. No reassigned shrink had a checkpoint, so the drill did not exercise resuming. Five findings
were still queued when the drain timed out.

## Following the manual

Real processes on loopback, with the stand-in.

| Promise | Method | Result |
|---|---|---|
| A live worker loses a stuck task | a debugger suspended the slot's thread; the limit was 40 s | reassigned after 39 to 40 s; the worker stayed live; its late result was fenced |
| A seed that kills workers fails | the target's command killed its worker | failed after 5 attempts, with the cause; the report was inconclusive |
| `max_instances` | the processes of each worker were counted every 10 ms, with 1 to 3 slots, through triage, shrinks, a retest with a control, early ends and a standby shrink | never above 1, or 2, in over 100,000 samples |
| Runs end early | 20 ms a statement, `max_instances: 1` | the oldest run was ended after 120 s, and its seed completed |
| Backup and restore | a backup during a campaign, restored from 3 replicas into 5 | 2 histories, 2 cases and 2 reports were identical; the leased seed ran again; a cluster with campaigns refused it |
| Replacing a replica | one was killed during a campaign and replaced; then the old leader was killed | the same files were identical |
| Forced cold start, token rotation | as in `cluster.md` | nothing lost; the old token was refused |
| Token roles | 38 routes with 3 tokens, a wrong one and none | all 189 statuses as documented; no token in a log, report or backup |
| Bundles and retests | three nights; the old build's directory was deleted | `new`, `fixed` with its control, and `regressed`; notes, muting and `--fail-on` as documented |

## The two changed tests

- **Checkpoints.** Verifying the stored proof on a new replay is the right rule, because a checkpoint may have a type that
  the checker no longer gives it. But the rule rested on the verifier alone, skipped campaigns with no case silently, and
  had no test. It now also needs an anomaly from the checker, counts what it skips, and `CaseAuditIT` makes it fail.
- **The outage in `RunFaultIT`.** Starting at any moment covers more states than before. But spool files from before the
  outage could satisfy its wait. It now needs two new files, and checks the seed totals afterwards.

## Defects

1. **Findings that were never labeled (P3).** Since b9e6dbf only a group's first finding was replayed in full: 7 of 25
   had no label. That change was reverted in d97428d while this run was in progress.
2. **A triage reported no progress while it screened.** With `max_instances`, screening can take a sixth of the run's
   length, so a run of over an hour could lose its lease on a healthy worker. With the limit scaled to 12 s, both seeds of
   a campaign were fenced and abandoned. Each replay now counts as progress, and the same campaign completed both.
3. **Shrinks that were lost (P5).** The drill's 31 findings were all `changed-reread`, and the 25 whose full history was
   replayed failed in 10 of 10. Each cut gave a cycle in place of the violation, which the shrink counted as a miss. Of 14
   such findings from local runs, 2 ended that way and one timed out. This was fixed in 10b3350 for
   findings of over 100 steps, and 7b70446 covers the shorter ones. The three local findings now give confirmed cases of 3
   operations. The drill was not repeated.
4. **Open: a run that is told to end keeps its slot through its triage,** whose budget is the run's length. The shrink
   for which a run ended after 120 s started 99 s later. By the code, a run longer than `drain_timeout` can likewise be
   recorded as abandoned. This costs time, and its offered findings are kept. A smaller budget would skip more sightings,
   which was not measured. `workers.md` states the delay.
5. **Untrue or incomplete statements,** now corrected: every run has `operations` operations; the shares for helping; the
   progress timeout; which findings have no label; a case's type can differ from its finding's.

The review of 99d9f9a, c44a3bb, afa4933, b9e6dbf, 3d063df, fb0d58f and 9311dc8 found nothing else. Instances need a permit
from one limit for each worker, so the standby slot cannot exceed it; sightings that triage skips are counted in the result.

## Not checked

Power loss outside the drill, clock skew, TLS on the API, webhooks, bundle retention, upgrades, a full disk on a worker,
`group merge` and `split`, and whether running workers learn a new replica's address. P2 is checked only on cases, with
the product's verifier. No fault run had a noisy target or `max_instances`, so early ends were not tested under faults. Only the
drill had long runs.
