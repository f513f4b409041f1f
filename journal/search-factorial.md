# Looking for fewer statements on deep bugs

## Problem

The goals were 10 times fewer statements than Jepsen-style load on deep bugs (6.2 before), 4 times fewer than the best
baseline with the same features (2.2), and no bug over 3 times worse than its best baseline. **All three are still missed:**
6.8, 2.5, and two bugs.

## Designs, each alone

Geometric means of the statements to the first proof, in process: 486 mutants with 4 campaigns each (standard error about 3%),
and 24 development bugs with 30 (about 4%, and 6% on the deep ones). The switches were in a temporary harness.

| design | mutants | development | deep |
| --- | ---: | ---: | ---: |
| none | 909 | 362 | 558 |
| 64 more sessions, so that more rounds can park | 937 | 360 | 557 |
| park a round again after a later step | 892 | 363 | 559 |
| park after the first commit in 85% of the rounds, not 55% | 892 | 346 | 522 |
| pad a leaf that writes, always on one side in key order | 890 | 346 | 513 |
| padding that reads and writes each key | 881 | 355 | 552 |
| small padding on every transaction | 887 | 357 | 544 |
| two leaves of one kind in a star | 917 | 337 | 476 |
| admit large sizes earlier | 935 | 385 | 572 |
| more bystanders | 884 | 354 | 533 |
| nearly only stars | 865 | 303 | 439 |
| no replicas | 881 | 332 | 507 |
| twice the padding | 865 | 347 | 512 |
| about 2.7 times the equal, empty and mixed values | 906 | 363 | 535 |
| more of every optional feature | 920 | 387 | 572 |

Single experiments were too noisy for such small effects. A random two-level factorial design then varied about 100 weights
and probabilities at once, mostly by a factor of 4 in their odds, over 46,000 campaigns. Nearly every effect was within its
error of 2 to 3%, including the second leaf that had looked good alone. The others, in percent more statements:

| more of | deep | other development bugs | mutants |
| --- | ---: | ---: | ---: |
| random rounds | +10 | +14 | +2 |
| replicas | +4 | +8 | +5 |
| dense rounds | +3 | +4 | +4 |
| locking reads | +7 | +4 | -1 |
| early large sizes | +5 | +10 | 0 |
| stars | -3 | -9 | -2 |
| consecutive rw edges | -7 | -3 | +1 |
| padding | +2 | +3 | -7 |
| pause points | -1 | -13 | -2 |

The generator is at a flat optimum. Several weights moved part of the way, and padding prefers a writer. Special values
doubled, since they cost nothing measurable.

A round that builds one lock queue took `group-grant-overrun` from 454 to 397 statements at 8% of the cycle rounds, 278 at
half of them, and 194 at all. It has 35%, on targets where one step in 20 waits.

Not built: one long reader that serves many stars. A writer cannot do that, since its first detected conflict aborts it.

## Result

Against version 0.1, on the 39 in-memory bugs with 61 campaigns each in process, the geometric mean of the medians fell from
823 to 673. The worst ratios were 1.80 (`reserved-9`), 1.45 (`reserved-4`) and 1.33. The first two became 1.15 and 0.98 when
140 more campaigns were pooled with them. PostgreSQL 12.3 took 7,419 statements against 9,294, with 24 campaigns each.

The reserved bugs were run only after the last change to the generator, but their source had been read while the stand-in
gained new levels. The gain on `reserved-6`, from 78,171 to 8,446, is therefore no blind result.

Medians of 10 campaigns on processes, for the bugs on which a baseline is at least twice as good:

| bug | `portfolio` | `jepsen` | `free` | `uniform` |
| --- | ---: | ---: | ---: | ---: |
| `last-shard-unchecked` | 4,575 | 191 | 4,168 | 1,966 |
| `last-commit-only` | 280 | 83 | 143 | 155 |
| `reserved-6` | 13,099 | missed in 5 | 4,728 | 4,823 |
| `empty-range-unlocked` | 713 | missed | 313 | 272 |
| PostgreSQL 12.3 | 8,267 | 3,384 | not run | 33,262 |

Jepsen-style load proves 7 of the 20 deep bugs within about 400 statements, which is a handful of rounds.

A later idea was to start each run with the most productive rounds. Only stars, with no random, dense or replicated round, needed 0.97 times
the statements on nine deep development bugs (16 campaigns each), so it was not built.
