# Grouping by symptom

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
