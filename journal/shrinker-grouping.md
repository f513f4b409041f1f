# Grouping by symptom

Replaced by [one classifier of cause](cause-classifier.md).

## The problem

The first group key was the anomaly type and the features that the reduced case needs. With one bug on at a time and 12 s
of fuzzing, `lost-update` had 6 groups, `read-skew` 8, `last-commit-only` 6 and `abort-erases-stamp` 6, and that run was
stopped before it had shrunk all shapes. One missed write conflict appears as a lost update, a read skew and a long fork.
The key was also too coarse: `lost-update` and `pair-common` had the same shapes, so only one of them could be uploaded.

## Options

| option | result |
| --- | --- |
| drop the anomaly type from the key | not run: the demonstration's three bugs need no feature, and would share one group |
| merge a group into one whose features are a subset | not run: `last-commit-only` is a coin toss plus a bystander, so it hides real bugs |
| name the group after the two-transaction conflict behind the cycle, reduced by itself | kept |

The oracle of that second reduction is the conflict and not a cycle, so the operations that only make the cycle provable
can go. Group keys of triaged sightings after each step, one bug on at a time, 15 s each:

| step | `lost-update` | `read-skew` | `abort-erases-stamp` | `gc-ignores-readers` | `write-skew` | `early-lock-release` |
| --- | --- | --- | --- | --- | --- | --- |
| reduce to the symptom | 3 | 5 | 5 | 2 | 2 | 15 |
| release blocked statements at their replies; replace verbs in the symptom; symptoms of violations with no cycle | 2 | 3 | 2 | 1 | 1 | 13 |
| ignore witness features if the symptom needs nothing (10 s, 3% drift) | 2 | 1 | 3 | 1 | 1 | 6 |

## Wrong guesses

- The peer's first read looked like a trigger for every bug, because it takes the snapshot. An unrelated read is now
  inserted before it, so it stays only if the bug needs it.
- Replacing `SCAN` by `GET` before the reduction moved cases of three other bugs into the group of `lost-update`, whose
  trigger is a `GET`. The symptom is now reduced first.
- Masking other transactions, to find a cycle that the checker's sample had displaced, made the checker report a changed
  re-read where the whole history has a cycle. Such a case was published as `witnessed`, and the independent audit could
  not reproduce its type. Masking is now only for cycles in long histories, after a check of the finding's own proof.

Locking bugs still have the most groups: late reads and write overlaps are legal there, and which of them a case shows is
chance. A probe for the target's mechanism would settle that, and was not built.

## Second round: mechanisms

With all bugs on, 5 locking bugs had 30 groups. Printing each reduced symptom showed five causes, which were fixed together:

| cause | change |
| --- | --- |
| late reads and write overlaps are legal under locking | one probe replay decides which symptoms count |
| a lock manager's bug shows as any symptom | `yield:POINT`, `aborted-wait` and `lock-queue` replace the symptom, which becomes the variant |
| a wait only delayed a statement, but had taken its snapshot | the normal form inserts an unrelated read and removes the wait, with no check for another cause |
| a read of a delete counted as a stale read of the write before it | it is a late read |
| one timer abort made a needless step a feature | a miss with a new failure is retried until its trace repeats; a cache of replays pays for that |

Group keys of triaged sightings, one bug on, 30 s, 3% drift:

| | `early-lock-release` | `victim-clears-holders` | `unlock-before-undo` | `locking-read-latest` | `lost-update` | mean of 12 bugs |
| --- | --- | --- | --- | --- | --- | --- |
| before | 7 | 7 | 5 | 4 | 3 | 3.9 |
| after | 2 | 1 | 1 | 1 | 1 | 1.3 |

The search benchmark's single-fault engines served as servers that the rules had not been written for. On 87 of them the
mean went from 2.87 groups to 2.20. Three further rules came from that sample: a stale read of an overwritten append names
the overlap, a cycle with no symptom takes those of any pair, and a scan of nothing is replaced by one `GET`. That gave 1.57.
On 91 other engines, run once afterwards, the mean went from 2.89 to 1.60 and the maximum from 15 to 4.

With less noise, every write conflict normalized to the coin toss when that was on. A normal form that is less reliable than
its case is now computed again with 10 hits for each replacement. A coin tossed once per process defeats this on half of the
reused instances; fresh ones would cost 60 starts a case.

A wrong guess: that any fixed probe keys are harmless. `qy` lies in a faulty shard, which moved cases of `lost-update` into a
group with no feature. The result is now checked under a second prefix.

The price of the coarser keys: two bugs that both need a lock queue, or one pause point, share a group. `empty-range-unlocked`
shares that of `early-lock-release` when both are on, since a `GET` in place of its scan also fails.
