# A yardstick that the grouping was not fitted to

## Problem

The grouping gave 1.1 groups per bug on the stand-in's development bugs, and 1.7 on its reserved ones. A new pipeline
needed other targets. These were written from the protocol and the user documentation, without reading the search, the
shrinker or the stand-in.

## Choosing mutants

Five operators give 2,866 mutants in the executed code of H2's transaction layer and of JE's lock, cursor and undo classes.
One `fuzz` run costs about 10 s, so a filter came first: 800 random interleavings of 2 to 4 transactions, run in one process
against a brute-force oracle, in 0.4 s on H2 and 1.4 s on JE. It left 203 mutants of H2 and 221 of JE that fail on some
interleavings and still commit work.

- Most are duplicates: 21 mutants of H2 each fail 106 interleavings, because all lose the snapshot. Mutants were clustered by
  their failing interleavings, and the clusters were merged into 21 causes (model-labelled). Causes that contain others,
  such as "no lock conflicts", were left out.
- Negating a condition usually breaks everything. Forcing it one way gives narrower bugs, so `always` and `never` were added.
- Of 47 mutants given to f2a0127's `fuzz`, 43 gave an anomaly, 3 only error replies, and 1 failed before any commit. That one was
  dropped, as was one that overlapped another cause.
- Distinct causes are not independent. Running all pairs showed 30 in which one mutant masks the other, for example by
  making its code unreachable. 14 mutants are therefore in no listed combination. In each listed one, every anomaly mutant
  has a failing interleaving of its own.

## What failed

- JE without lock waits avoids its known bug, and was clean for 75,000 statements. A 20 s campaign then found a second real
  bug: T1 scans an empty range and inserts `c`; T2 inserts `b` and commits; T1 scans again and sees `b`. The new key does not
  inherit the gap lock. The adapter now takes that lock, and 997,000 statements show no anomaly.
- With JE's default lock timeout of 500 ms, the waiting configuration ran 14 statements a second. It now uses 100 ms.
- Reserving by hash within each engine put all three late bugs in the reserved part. They now form a stratum of their own.
- An error reply on an append after a delete never occurred in 30,000 operations. It now needs two appends.

## f2a0127 on the development part

One run each, with 20 s of fuzzing and a 40 s drain, on 3 cores of a loaded machine:

| build | bugs published | groups | statements |
| --- | --- | --- | --- |
| `lsm-development-5` | 4 of 5 | 4 | 4% |
| `sharded-development-5` | 2 of 5 | 3 | 7% |
| `locking-development-5` | 1 of 5 | 1 | 12% |

Each of the 8 best cases was attributed to exactly one bug. f2a0127 publishes no crash or error reply, which explains 4 of
the 8 misses.

## A third anomaly of the unmutated JE build

With the generator of format 2, one campaign on `je-clean` proved a real anomaly, once in 8.8 million statements. A transaction
deletes the absent key `b` and the present key `c`; another inserts `b` without waiting and commits; the first then scans `b`. It was
not reproduced without the adapter, and the adapter does not avoid it, so a JE build can have this one extra group.

## Attribution

Scoring took longer than the campaign, because `replay` proves each absence with 40 starts. The yardstick now starts the server
itself and attaches to it, two or three times for each case and bug.
