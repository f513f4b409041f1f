# Performance of shrinking

Hardware: cores of a loaded AMD EPYC virtual machine; OpenJDK 17. The figures are from 2ad86e63 or earlier. Starts and statements leave out those of the
[classifier](../cause-classifier.md); times include them.

## Short cases

```sh
benchmarks/run shrink-cases --noise=--drift=4 --bugs lost-update,write-skew,... --count 3 --jobs 1 --seed 51000
```

Each shrink has one core. A plain RESP client then replays each case, and each of its removals, on a new noise-free stand-in.
It refuted none of the 21. The table has medians.

| bug | operations | starts | statements | seconds | worst seconds |
| --- | --- | --- | --- | --- | --- |
| `lost-update` | 4 | 34 | 858 | 8.3 | 8.5 |
| `write-skew` | 4 | 33 | 876 | 5.3 | 7.9 |
| `early-lock-release` | 4 | 44 | 1,334 | 6.5 | 7.7 |
| `abort-erases-stamp` | 5 | 53 | 2,012 | 6.4 | 7.2 |
| `gc-ignores-readers` | 3 | 33 | 1,270 | 7.0 | 8.4 |
| `publish-before-install` | 3 | 43 | 1,232 | 7.1 | 10.8 |
| `coin-toss`, the only flaky one | 4 | 159 | 2,119 | 38.8 | 60.7 |

With `--statement-delay 100ms`, one shrink of `lost-update` took 113 s, 52 of them in the classifier.

## The first case of a campaign

`isofarm run` on 2 cores, on the stand-in with `lost-update`, timed from the campaign's start. The goal, a quarter of
version 0.1's time, is missed: a case takes 33 starts.

| `--start-delay` | seconds, two runs | version 0.1, one run |
| --- | --- | --- |
| `1s` | 19, 24 | 26 |
| `4s` | 34, 35 | 59 |

## Long cases

One campaign each on 3 cores, timed from its first finding to its first case. The first three bugs are the
[yardstick](../../yardstick/README.md)'s, at 2% drift. The others are [mutants](search.md), without drift.

| bug | needs | seconds | goal |
| --- | --- | --- | --- |
| `sharded-late-split-stale-route` | 275 commits | 12 | 60 |
| the same with `--commits 2000` | 2,000 commits | 44 | 180 |
| `locking-late-downgrade` | 275 commits; no `RESET` | 76 | 60 |
| `commit-misses-write/open>128` | open transactions | 33 | |
| `commit-misses-write/inserts-meanwhile>512` | distinct keys | 55 | |
| `commit-misses-write/key-versions>2048` | versions of one key | 65 | 180 |
| `ignores-exclusive-lock/other-operations>2048` | one large transaction, under locking | 24 | |

Without `RESET`, each candidate needs a start, and the goal is missed. Under drift these cases are `flaky`, because a plain
client seldom gets hundreds of commits without a chance abort; the others are `confirmed`.

`benchmarks/run shrink-kill --kills 6 --max-seconds 12` kills `isofarm shrink` at random moments, and checks that the stored
schedule still fails and has not grown.

## Large histories

`benchmarks/run shrink-large` shrinks synthetic histories. Given one of 5,000,000 operations as a finding file, `isofarm shrink`
took 21 s on 3 cores, with a peak of 1.9 GB (goal: 2).
