# The fault check on targets with faults

## Problem

The [previous check](fault-check-job-queue.md) left three failed configurations, a gap in one rule, two checkpoints that did
not replay, and two options that were never committed. The publisher, admission and instance reuse were then rewritten. This
review was done separately from those changes.

## Changes to the check

- `faultEngine` and `faultBackdating` are committed. With three nodes, the campaign that receives the upload load keeps the
  one-node target; that was decided before the first run.
- A publication may lack `has_checkpoint` only if the reduced schedule is strictly smaller than every acknowledged checkpoint.
  A new rule requires the worker to download the checkpoint.
- The plain client kills and restarts the target. For races, batches and several nodes, the audit uses the product's replayer
  with its own removals. That checks the publisher, but is not independent of the executor.

## Runs

The machine was shared. *Noisy* is run 34; its fourth bug was not recorded, and is here `publish-before-install`. *Durable A*
and *B* are runs 28 and 30. *Three nodes* has seed 40, two slots, 20 s, `retry-applied-twice` and `stale-negative-cache`.
*Limit* is run 27, *five* run 24, *bundles* run 29, and *five with bundles* run 32. A `+` marks the fix of item 2.

| Run | Commit | Configuration | Cores | Cases | Time | Result |
|---|---|---|---|---|---|---|
| 36 | b230ecee | noisy | 2 | | 1 s | did not start: wrong class path |
| 37 | 7c5d5362 | durable A | 2 | | 6 min | **stopped**: 21 s a reduction, 250 queued |
| 38 | c69051af | three nodes | 2 | 10 | 662 s | passed |
| 39 | c69051af | noisy | 2 | | 520 s | **drain timeout**: item 2 |
| 40 | ca8f5a19 | default | 2 | 12 | 236 s | passed |
| 41 | 54d2cc95 | bundles | 2 | 13 | 342 s | passed |
| 42 | a195b8cb | noisy | 4 | | 433 s | **drain timeout**: item 2 |
| 43 | a195b8cb | three nodes | 3 | 9 | 461 s | passed |
| 44 | a195b8cb | limit | 2 | 20 | 424 s | passed |
| 45 | b0c30de9 | durable A | 7 | 7 | 269 s | passed |
| 46 | b0c30de9 | five | 2 | 15 | 387 s | passed |
| 47 | b0c30de9 | durable B | 7 | 8 | 490 s | **1 violation**: item 4 |
| 48 | b0c30de9 | five with bundles | 3 | 19 | 683 s | passed |
| 49 | b0c30de9+ | noisy | 4 | 16 | 307 s | passed |
| 50 | b0c30de9+ | default | 2 | 14 | 292 s | passed |
| 51 | b0c30de9+ | durable A | 7 | | 24 s | **no verdict**: item 5 |
| 52 | b0c30de9+ | three nodes | 4 | 10 | 554 s | **1 violation**: item 6 |
| 53 | b0c30de9+ | limit | 4 | 18 | 280 s | passed |
| 54 | dfaa8d6c | durable B | 8 | 10 | 643 s | **1 violation**: item 4; none with the corrected audit |
| 55 | dfaa8d6c | durable A | 7 | 8 | 378 s | passed |
| 56 | dfaa8d6c | noisy | 4 | 29 | 407 s | passed |
| 57 | dfaa8d6c | five with bundles | 5 | 17 | 256 s | passed |
| 58 | dfaa8d6c | three nodes | 4 | 10 | 247 s | passed, without a fix of item 6 |
| 59 | dfaa8d6c | limit | 3 | 22 | 298 s | passed |
| 60 | dfaa8d6c | default | 4 | 16 | 161 s | passed |
| 61 | dfaa8d6c | five | 4 | 16 | 203 s | passed |

Cases of separate campaigns at a0c4772f also passed the audit: six with kills, one of 259 operations, and two races, which
showed in 10 and 9 of 10 replays.

## Findings

1. **P5, by reading; fixed in 44334cb5.** A fault reduction stored checkpoints from a reused deployment.
2. **The noisy drain; fixed for identical schedules.** Each copy of the upload load took 0.7 to 1.0 s, because every unknown
   commit costs a process start. A regression was the wrong guess: the same finding takes 208 replays at 7b7066c and 220 now,
   of which about 30 are the reducer's. The classifier now reuses the cause of an identical schedule once two classifications
   in a row agree. The mean of 15 reductions fell from 220 to 90 replays for one finding, and from 97 to 17 for another.
   Distinct findings gain nothing. A key prefix after an unknown commit would help those too; it was not tried, because it
   hides bugs that depend on exact keys.
3. **The durable drains** finish since 79293b82, which reduces the cuts of one shape once. Copies are its best case.
4. **The audit; fixed.** It replaced every `-CLOSED` step by `ROLLBACK`, also where a kill had closed the connection, and never
   tried the unchanged steps. It now tries those first, and both checkpoints hold. The first guess, a race between a
   disconnect and `WAITS`, was wrong; the client now waits there anyway.
5. **Run 51.** A paused replica was continued and then exited, just as the shell that had started the run ended. An experiment
   showed that a stopped process gets SIGHUP and SIGCONT at that moment. Keep the shell alive during a run.
6. **Run 52; open.** A checkpoint with two stalled links failed in none of 100 fresh replays. Its stored proof holds, so it
   probably failed once by timing, which P5 allows and the rule does not. One hit suffices to store a checkpoint.
7. **Run 54.** A `flaky` case with a raced kill had 6 hits of 11, but 0 and 1 of 10 in two audits. Its floor of 52% says little
   under another load.
8. **By reading.** Since 9cf7229e the minimality of a long case trusts `RESET`; the guarantee now says so.

Not covered: several machines, power loss, retests, and a case of a race under cluster faults. The two checkpoints of run 28
were not replayed again.
