# Tuning the search on mutants

## Problem

The stand-in has 26 development bugs, 12 of them deep. The geometric mean of their medians over 10 seeds has a
standard error of about 13%, more than most changes gain, and anything tuned on 12 bugs fits those 12. A campaign
also needs a server process, at about 15,000 statements a second on a shared core.

## Decision

`benchmarks/run search --set mutants` crosses 10 wrong decisions in 5 protocols with about 100 triggers, the
conditions that an implementation might branch on. Some 830 of the products can be expressed. They run in process,
about ten times faster, and one pass has a standard error near 4%. The stand-in and PostgreSQL 12.3 checked each step.
The mutants were written by the author of the generator, so they show that a listed condition is reached, not that
the list is complete. The reserved bugs were run once, after the last change to the generator.

The first result was sobering. The portfolio was no better than uniform scheduling on the same workload: 2,790
against 2,770 statements per sighting. It missed fewer mutants (20 against 111 of 751), but was over 3 times worse on
174, mostly those that need many open transactions or an old snapshot.

| generator | statements to the first proof | 90th percentile | missed at 60,000 |
| --- | ---: | ---: | ---: |
| `756c94f`, uniform scheduling | 3,838 | missed | 147 |
| `756c94f`, portfolio | 2,731 | missed | 55 |
| parked rounds, replicas, aimed bystanders, one-sided padding | 1,960 | 34,976 | 14 |
| hot keys, focused and more frequent large rounds | 1,330 | 14,580 | 0 |
| dense rounds, pause probes | 1,314 | 14,634 | 3 |

Each is the geometric mean over about 817 mutants of the median of 3 seeds; a miss counts as twice the limit.

## Wrong guesses

- Tuning the weights looked like the main work. A profile credited every sighting and step to its round's levels.
  Nearly every common level yielded 0.85 to 1.15 times the average, so no reweighting could gain much. All large
  gains came from new structure. This was itself wrong; see [search-stars-and-density.md](search-stars-and-density.md).
- All bugs first shared the same campaign seeds, so one lucky run moved the whole mean. The seed now includes the
  bug's name.
- Mutants did not predict PostgreSQL 12.3, where Jepsen-style load was 6 times better than the portfolio; see
  [search-rounds.md](search-rounds.md).

## Results by bug on version 0.1, and generator format 2 against format 1

Statements to the first proof, from `--variants portfolio` with `--set development --seeds 21` and `--set mutants`.

| bugs | count | format 1 | format 2 |
| --- | ---: | ---: | ---: |
| development bugs, geometric mean of the medians | 26 | 515 | 468 |
| mutants of format 1's features, the same over 3 campaigns | 876 | 985 | 1,067 |
| mutants with a threshold of 2,048, one campaign each | 18 | not measured | 37,000 to 3.1 million |
| mutants with a threshold of 16,384, one campaign each | 4 | not measured | 53,000 to 7.9 million |

Geometric means of the median statements to the first proof, and how many times more each baseline needs. A miss
counts as its limit, so the ratios are lower bounds. Jepsen-style load misses 20 of the 40 bugs, and the default none.

| bugs | count | `portfolio` | `jepsen` | `free` | `uniform` | `pct` |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| all deep bugs | 20 | 1,282 | 6.2× | 3.0× | 2.2× | 6.4× |
| deep development bugs | 11 | 482 | 5.1× | 2.2× | 2.0× | 9.1× |
| deep reserved bugs | 8 | 4,135 | 9.98× | 4.0× | 2.2× | 3.4× |
| all reserved bugs | 13 | 2,112 | 41.9× | 4.6× | 2.2× | 4.1× |
| all bugs | 40 | 833 | 15.8× | 3.9× | 2.4× | 6.7× |

| goal on deep bugs | result |
| --- | --- |
| 10 times fewer statements than `jepsen` | missed. `jepsen` proves 7 of the 20 within 400 statements, which leaves little to gain on them |
| 2 times fewer than the best other baseline | met narrowly. Against whichever of the three is best for each bug, the ratio is 1.5 |
| no bug more than 3 times worse than under its best baseline | missed on the four bugs below, two of them deep |

| bug | times worse | than | cause |
| --- | ---: | --- | --- |
| `process-coin-toss` | 30 | `jepsen` | each process is faulty with probability 0.5, so the count measures luck and run length |
| `last-shard-unchecked` | 20 | `jepsen` | probably one of that load's fixed first keys lies in the faulty shard |
| `group-grant-overrun` * | 7 | `jepsen` | it needs a lock queue, and only 4% of the rounds are dense |
| `reserved-6` * | 6 | `uniform` | not examined |

A seed does not fix a `jepsen` run. Its median on PostgreSQL 12.3 ranges from 1,700 to 6,600 between measurements.

### Statements to the first proof

Median / worst (misses).

| bug | `portfolio` | `jepsen` | `free` | `uniform` | `pct` |
| --- | ---: | ---: | ---: | ---: | ---: |
| `lost-update` | 181 / 373 | 117 / 169 | 462 / 1,381 | 478 / 1,697 | 1,255 / 2,659 |
| `read-skew` | 261 / 1,041 | 1,589 / 8,325 | 922 / 1,982 | 858 / 2,964 | 3,965 / 13,613 |
| `delete-erases-stamp` * | 279 / 945 | missed (10) | 1,015 / 3,476 | 689 / 3,267 | 2,275 / 10,666 |
| `abort-erases-stamp` * | 130 / 1,710 | 120 / 156 | 237 / 559 | 167 / 591 | 947 / 6,195 |
| `last-commit-only` * | 109 / 716 | 120 / 210 | 218 / 319 | 153 / 345 | 770 / 1,965 |
| `timestamp-wraparound` * | 4,176 / 18,566 | 4,319 / 5,425 | 8,802 / 29,132 | 4,867 / 16,640 | 13,909 / >60,000 (2) |
| `last-shard-unchecked` | 3,770 / 7,198 | 189 / 394 | 3,366 / 16,958 | 4,949 / 13,412 | 23,214 / 59,968 |
| `coin-toss` | 105 / 258 | 124 / 174 | 159 / 279 | 164 / 553 | 812 / 2,250 |
| `process-coin-toss` | 3,272 / >300,000 (1) | 110 / 7,342 | 3,191 / 44,634 | 6,637 / 20,367 | 4,865 / >60,000 (1) |
| `pair-common` * | 275 / 1,460 | 372 / 1,092 | 356 / 1,203 | 452 / 919 | 1,881 / 11,220 |
| `pair-rare` | 19,629 / 77,254 | 21,784 / 46,706 | 19,285 / 93,935 | 33,883 / 81,983 | 33,118 / >60,000 (4) |
| `gc-ignores-readers` | 324 / 2,428 | missed (10) | 13,234 / 68,291 | 14,157 / 40,529 | 9,508 / >60,000 (1) |
| `publish-before-install` | 663 / 2,047 | missed (10) | missed (10) | 4,882 / 32,582 | 1,799 / 9,948 |
| `locking-read-latest` | 382 / 1,571 | missed (10) | 1,172 / 3,910 | 1,479 / 8,749 | 3,016 / 19,103 |
| `scan-page-refresh` * | 462 / 2,487 | missed (10) | 484 / 3,238 | 944 / 3,696 | 3,995 / 29,322 |
| `write-skew` | 105 / 309 | 815 / 4,431 | 549 / 1,902 | 330 / 834 | 1,790 / 7,574 |
| `read-only-uncertified` * | 412 / 1,019 | 1,464 / 3,895 | 362 / 3,642 | 215 / 2,504 | 7,069 / >60,000 (1) |
| `phantom` | 119 / 597 | missed (10) | 460 / 2,023 | 301 / 1,446 | 7,086 / 23,772 |
| `newest-writer-only` * | 784 / 5,435 | 1,890 / 4,080 | 6,228 / 18,248 | 2,888 / 18,425 | 28,918 / >60,000 (2) |
| `promotion-drops-last-key` * | 9,274 / 29,606 | missed (10) | missed (8) | missed (9) | missed (10) |
| `truncated-read-marker` | 684 / 2,793 | missed (10) | 1,310 / 5,176 | 1,846 / 9,131 | 15,930 / 53,503 |
| `early-lock-release` | 84 / 274 | 111 / 180 | 200 / 635 | 136 / 374 | 417 / 1,650 |
| `group-grant-overrun` * | 644 / 2,976 | 93 / 139 | 273 / 1,524 | 607 / 1,663 | 2,355 / 9,418 |
| `victim-clears-holders` * | 81 / 257 | 124 / 198 | 128 / 447 | 124 / 438 | 2,199 / 8,303 |
| `empty-range-unlocked` | 475 / 4,231 | missed (10) | 431 / 1,999 | 1,004 / 2,745 | 2,337 / 14,710 |
| `unlock-before-undo` | 712 / 4,337 | missed (10) | missed (10) | 619 / 2,583 | 2,850 / 10,961 |
| `reserved-1` * | 4,918 / 19,352 | missed (10) | 30,272 / >300,000 (3) | 63,730 / 169,230 | missed (6) |
| `reserved-2` | 164 / 2,834 | missed (10) | 664 / 1,897 | 322 / 1,996 | 1,490 / 5,874 |
| `reserved-3` | 665 / 1,700 | missed (10) | 676 / 5,208 | 1,060 / 5,128 | 3,143 / 6,234 |
| `reserved-4` * | 19,461 / 78,840 | missed (10) | missed (9) | missed (7) | 26,832 / >60,000 (1) |
| `reserved-5` | 1,180 / 3,521 | missed (10) | missed (10) | 1,773 / 10,795 | 870 / 5,196 |
| `reserved-6` * | 44,802 / 140,238 | 66,870 / >300,000 (1) | 8,718 / 20,685 | 6,950 / 57,937 | missed (8) |
| `reserved-7` | 1,257 / 6,235 | missed (10) | 6,650 / 15,829 | 6,078 / 33,367 | missed (7) |
| `reserved-8` * | 2,351 / 8,984 | missed (10) | 15,442 / 36,246 | 5,433 / 34,770 | 11,081 / >60,000 (2) |
| `reserved-9` * | 18,559 / 68,905 | missed (10) | missed (10) | 40,144 / >300,000 (1) | 55,288 / >60,000 (4) |
| `reserved-10` * | 234 / 1,696 | 307 / 1,159 | 288 / 699 | 306 / 675 | 1,417 / 9,424 |
| `reserved-11` | 1,203 / 4,820 | missed (10) | 1,560 / 11,509 | 3,201 / 5,745 | 4,190 / 22,366 |
| `reserved-12` * | 15,244 / 66,805 | missed (10) | missed (10) | 21,576 / 174,444 | 11,720 / >60,000 (1) |
| `reserved-13` * | 128 / 682 | 168 / 316 | 165 / 332 | 208 / 296 | 1,594 / 3,897 |
| PostgreSQL 12.3 * | 5,101 / 18,190 | 6,578 / 43,146 | 38,621 / 87,485 | 38,146 / >100,000 (1) | missed (10) |

A case is the first finding, shrunk to 1-minimal and labeled on the same core, without a cluster. Shrinking for more
than 60 s is a miss. Seconds include instance starts. On deep bugs, a first proof takes a geometric mean of 0.57 s
under `portfolio`, 1.0 s under `free` and `uniform`, 1.5 s under `jepsen` and 1.8 s under `pct`.

| bug | proof, s | case, statements | case, s |
| --- | ---: | ---: | ---: |
| `lost-update` | 0.24 / 0.77 | 960 / 1,509 | 3.8 / 6.7 |
| `read-skew` | 0.23 / 1.06 | 979 / 3,579 | 3.2 / 8.8 |
| `delete-erases-stamp` * | 0.22 / 0.32 | 1,443 / 1,924 | 3.8 / 4.7 |
| `abort-erases-stamp` * | 0.21 / 0.40 | 3,318 / 6,149 | 7.4 / 10.4 |
| `last-commit-only` * | 0.20 / 0.44 | 2,715 / 7,365 | 6.5 / 8.2 |
| `timestamp-wraparound` * | 0.80 / 1.86 | missed (10) | missed (10) |
| `last-shard-unchecked` | 0.61 / 2.01 | 5,709 / 7,778 | 3.8 / 5.9 |
| `coin-toss` | 0.20 / 0.22 | 3,159 / 6,045 | 12.7 / 24.6 |
| `process-coin-toss` | 0.55 / >19.58 (1) | 8,772 / >300,000 (1) | 14.2 / >32.4 (1) |
| `pair-common` * | 0.23 / 0.47 | 1,542 / 4,085 | 6.7 / 8.6 |
| `pair-rare` | 2.68 / 8.45 | 22,040 / >106,006 (1) | 10.0 / >67.6 (1) |
| `gc-ignores-readers` | 0.27 / 1.50 | 2,092 / 5,647 | 6.6 / 8.7 |
| `publish-before-install` | 0.35 / 0.50 | 2,938 / 3,774 | 5.2 / 7.7 |
| `locking-read-latest` | 0.26 / 0.45 | 1,667 / 2,752 | 4.9 / 8.2 |
| `scan-page-refresh` * | 0.28 / 0.48 | 8,954 / 15,987 | 7.9 / 10.2 |
| `write-skew` | 0.18 / 0.29 | 774 / 2,065 | 3.6 / 4.1 |
| `read-only-uncertified` * | 0.30 / 0.50 | 1,513 / 3,325 | 3.8 / 4.2 |
| `phantom` | 0.20 / 0.75 | 819 / 1,810 | 3.5 / 6.8 |
| `newest-writer-only` * | 0.30 / 0.63 | 2,793 / 8,586 | 6.3 / 8.9 |
| `promotion-drops-last-key` * | 1.26 / 4.12 | 17,317 / 54,962 | 8.4 / 12.0 |
| `truncated-read-marker` | 0.31 / 0.59 | 1,647 / 3,992 | 3.9 / 4.4 |
| `early-lock-release` | 0.22 / 1.17 | 730 / 3,056 | 4.0 / 7.4 |
| `group-grant-overrun` * | 0.45 / 0.83 | 4,910 / 7,939 | 7.8 / 10.4 |
| `victim-clears-holders` * | 0.23 / 0.30 | 3,383 / >7,109 (1) | 8.1 / >60.3 (1) |
| `empty-range-unlocked` | 0.33 / 2.14 | 1,352 / 8,026 | 3.9 / 10.0 |
| `unlock-before-undo` | 0.50 / 0.95 | 1,503 / 8,771 | 5.5 / 8.4 |
| `reserved-1` * | 0.63 / 1.83 | 7,815 / 22,183 | 6.3 / 9.2 |
| `reserved-2` | 0.19 / 0.71 | 1,221 / 5,086 | 3.4 / 6.3 |
| `reserved-3` | 0.29 / 0.38 | 3,344 / 9,246 | 5.5 / 6.9 |
| `reserved-4` * | 1.47 / 7.01 | 42,171 / 116,977 | 10.4 / 17.1 |
| `reserved-5` | 0.29 / 0.54 | 2,279 / 5,765 | 3.1 / 4.0 |
| `reserved-6` * | 4.04 / 8.81 | 69,299 / 237,409 | 13.2 / 17.0 |
| `reserved-7` | 0.36 / 0.53 | 2,978 / 7,369 | 3.6 / 5.1 |
| `reserved-8` * | 0.34 / 1.11 | 4,422 / 11,558 | 3.9 / 7.0 |
| `reserved-9` * | 1.97 / 5.87 | 21,153 / 99,028 | 5.8 / 9.6 |
| `reserved-10` * | 0.25 / 0.37 | 5,470 / 13,355 | 8.5 / 12.1 |
| `reserved-11` | 0.39 / 1.27 | 6,968 / 13,441 | 7.6 / 11.9 |
| `reserved-12` * | 3.65 / 12.02 | 19,547 / 85,189 | 9.7 / 18.8 |
| `reserved-13` * | 0.23 / 0.40 | 6,597 / >12,543 (1) | 30.5 / >60.3 (1) |
| PostgreSQL 12.3 * | 3.85 / 13.41 | 17,934 / >48,378 (2) | 27.7 / >74.0 (2) |
