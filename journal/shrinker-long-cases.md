# Cases that need hundreds of commits

## The problem

A bug that needs 250 to 300 earlier commits stayed pending. `timestamp-wraparound` took 274 s on 5 cores without drift, mostly
for 1,032 fresh replays of removals. With drift, a replay of 780 statements seldom repeats its trace.

## What was tried

Times are for one finding each, on 3 loaded cores with drift.

| change | result |
| --- | --- |
| a cut that replaces every other commit by one identical transaction, and a check of only the first and last of a block | about 30 fresh replays for minimality |
| the replayer retries a filler transaction that aborts by chance | over 90% of replays hit, where a few percent have no abort at all. Not measured without it |
| counting a run with a retry as a miss of the label | failed: with 4% of commits aborted, no run in 100 was clean, and the case was still unpublished after 405 starts |
| counting it as a hit that earns no label | that case in 9.5 s, labeled `flaky` |
| giving up a reused process once a quarter of the hits needed several runs | failed: a candidate gets one run, so chance hits looked certain. The wraparound bug was reduced to 83 steps that fail one time in ten on a reused process and never on a fresh one |
| three hits in a row for a schedule of many transactions, together with the next row | that finding in 25 s, where it had not finished in 4 minutes |
| an abort that repeated for one candidate counts at once for the others; chunk sizes are skipped once no single unit can go | about half the replays for each rejected candidate, and 7 replays in place of more than 30 for the last round |
| testing a single unit after each failed chunk size | failed: each success removed one of 2,000 transactions and cost a start. It is tested once |
| a small budget for dense cuts, with lock timeouts charged to it | bounded the findings that do not reproduce, but abandoned one 23-step reduction three times (42 s for 2 s of work). A short cut that hits now gets a budget of its own |

A bug that needs 2,000 commits, with state that survives on a reused process, took 71 s.

## Limits

Filler with a new key in each commit has no identical blocks, so each of its removals needs a replay. Only transactions that
write and are not interrupted are retried. Where state survives a reset, the first reduction gives a short schedule that fails
on no fresh instance, and publication reduces the finding again.

## Memory

A finding of 5 million operations peaked at 3.2 GB. The cause was not the cuts: comparing the finding with itself formatted
both copies as text. Without that the peak is 1.9 GB, and a heap of 1.5 GB suffices.

## Other thresholds, in whole campaigns

Campaigns on 3 loaded cores left two of four threshold bugs without a case: 2,048 versions of one key, and 512 distinct keys. Each
had hundreds of distinct removals, and each removal took a start. Every figure is one run.

| change | result |
| --- | --- |
| four sampled chunks for each size, and a bisection at one index once no eighth can go | 107 replays for 145 (versions), 113 for 162 (keys) |
| all uncited writes become `PUT key 0` | failed on a cited key: its read no longer identified a version |
| the same, except the operation before a cited one | failed where deletes were mixed in: the blocks stayed short, and the minimality check found six surplus units one at a time, 20 s each |
| deletes become puts too, and then each distinct unit is tried on the reused process | versions: a case 65 s after the sighting, with 47 starts; none after 147 s before |
| of 64 or more distinct removals, a sample runs on fresh instances, and the rest after `RESET`, between two controls | keys: 92 starts, where each of 1,100 replays would have needed one |
| a further symptom of a group is required only once the group has a short case | the locking campaign no longer ran into its drain limit |

The fifth change makes the stated bound trust `RESET`. A removal that fails only on a fresh instance, while the case fails on
both, needs state in which they differ. If that state shifts a count, the sample shows it. A hit after `RESET`, or a failed control,
sends all removals to fresh instances.

Still open: without `RESET`, first reductions give one bug several causes, whose publications compete for the cores. With 128 open
transactions the classifier also gave a second cause, a reused session. A bug of 2,000 commits misses its first reduction, whose
cuts have at most 5,000 steps, and waits 5 to 15 s for the retry.
