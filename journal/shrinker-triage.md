# Triage under a flood

## The problem

The demonstration (three bugs, 5 s of fuzzing) triaged 4 of 446 sightings and published a 7-operation write skew and a
long fork, and no lost update. With 13 snapshot bugs on, 8 cores published 5 to 7 of them in 65 s. The causes, in the
order in which they were found:

1. The rank was the sum of the rarities of a sighting's features. A long cycle has more features, so the most expensive
   and least readable sightings went first.
2. The budget was a quarter of the fuzzing time, and a cold JVM spent all of it on one sighting.
3. Each cut scanned the whole history: 1,411 of triage's 1,923 profile samples.
4. Without `RESET`, each of a sighting's 20 to 400 replays was a process start.
5. Further shapes of known bugs could take three quarters of the slots.

## What was done

**Novelty by elimination.** For each shape and group, a slot keeps the intersection of its sightings' features. A sighting
that contains an intersection is explained and gets only a fifth of the budget. The rank is novelty divided by the size of
the proof's transactions. Per-feature counts alone cannot express "explained by neither of two common bugs"; they remain
as the order among explained sightings, for triggers that no feature shows, such as a hash. Embedding known minimal
schedules in a sighting was considered and not built: one bug has hundreds of interleavings.

With this, the larger budget and the symptom groups together, the demonstration triaged 70 of 441 sightings and published
all three anomalies with 4 or 5 operations. These three were not measured apart.

**Cuts from an index, built on demand.** Mean time per triaged sighting on a loaded machine: `lost-update` 154 to 64 ms,
`read-skew` 132 to 55 ms, `delete-erases-stamp` 221 to 106 ms.

**Sparse cuts, and a cost factor for violations with no cycle.** A wrong guess: that the size of the cited transactions
predicts the cost. A changed re-read cites one transaction of 4 steps and none of the writers, so it ranked first, and once
the generator kept transactions open for thousands of steps, its window had tens of thousands. Two such sightings took 12
of 21 s. Cuts now take the proof keys' writers, the last maintenance run and the last unrelated commit between two steps
before they take the window. On one slot with 13 bugs, a 40 s run went from 21 triaged sightings to about 100, in less time.

**Key prefixes in place of `RESET`.** An instance without `RESET` is reused with a new prefix before every key. A bug that
depends on key bytes then does not reproduce in triage and is uploaded as novel. With `--features none`, triaged sightings
in 50 s on 8 cores went from 39-60 to 287-546, and published bugs from 2 to 5-6 (with the other changes, except sparse
cuts). Deleting the keys was rejected: it needs `delete` and leaves tombstones, which are what some bugs depend on.

**A second reduction of each new shape.** At 3% drift one disturbed replay leaves a needless step, and a false shape costs
a shrink of 40 starts. New shapes are rare, so they are reduced again with three attempts for each candidate. Not measured
by itself.

**Slot shares.** Shrinks are ordered by group, not signature, because long cycles have unlimited signatures. Further shapes
of a known group get a quarter of the slots. On 5 loaded cores, 150 s of fuzzing went from 76,000 statements to 1,361,000,
but the generator and the load also changed between those runs. Findings that triage could not reduce are shrunk in turn:
23 of them had started at once for the wraparound bug, and none finished in 5 minutes.

## What remains

With many bugs on, the slots are still mostly busy with process starts for cases, and bugs combine into cases that no
single bug explains, each with a group of its own. A bug whose every case contains a case of another bug cannot be
published: with a coin-toss bug on, every missed write conflict shrinks to the coin toss.

## Second round: all bugs of an engine together

The goal was missed with 14 of 20, 7 of 10 and 6 of 9 bugs, and the machine's load was blamed. The runs below have 8 cores,
3% drift and the development bugs. Final figures are in `journal/measurements/shrinking.md`.

### Where the time went

The first cause was not in triage. On otherwise idle cores, a campaign under `taskset` had 80 runnable threads on 8 cores.
A worker adds slots while the JDK's CPU load is low, and that figure covers all 32 cores. In 300 s, 8 cores held 2,856
slot-seconds of triage and 2,669 of shrinks; a 4-operation case took up to 50 s. Workers now measure their own cores. This
was measured only together with the groups of `shrinker-grouping.md` and the task order below:

| engine | before, 300 s | after, 150 s |
| --- | --- | --- |
| `snapshot` | 12 of 15 bugs, 26 groups, 2.1 million statements | 12 of 15, 10 groups, 3.4 million |
| `locking` | 4 of 5, 30 groups, 1.0 million | 5 of 5, 5 groups, 1.7 million |

After that, shrinks hold 50% to 65% of the slot time, nearly all of it for 21 to 200 process starts a case. Triage holds
20% to 25%. It costs what its statements cost, 150 to 5,000 a sighting, and a flood gives a sighting every 55 statements.
So no budget can triage more than a few percent, and the choice of sightings decides.

### Choosing sightings

An attribution of every sighting showed how few lead to a rare bug. Of 35,817, 13 reduce to `pair-rare`; of 17,377, 5 reduce
to `newest-writer-only`. All 183 of `promotion-drops-last-key` in that sample also failed without it, through `write-skew`.

The options ran in memory on the real `Triage`, with a clock that counts statements: 5 slots, 120 s, 4 seeds (6 for the first
`snapshot` row), without the coin tosses. Cells are the mean triaged sightings that fail with that bug alone, and the seeds
in which such a sighting would have been uploaded. Each row includes those above it.

| option | `last-shard-unchecked` | `pair-rare` | `newest-writer-only` | `promotion-drops-last-key` |
| --- | --- | --- | --- | --- |
| intersection rules | 6.5 | 1.2, 1 of 6 | 0.8, 2 of 4 | 0 |
| rarity to the power 0.15, not 0.5; expensive sightings count more | 10.0 | 0.5, 1 of 4 | not run | not run |
| counts of precedents in place of intersections | 11.0 | 0.5, 1 of 4 | 2.8, 4 of 4 | 0 |
| screening, with the need as one more feature | 13.5 | 0.5, 2 of 4 | 1.2, 4 of 4 | 0 |
| screening accepts any anomaly on the same transactions; no rules for groups | 8.5 | 1.5, 4 of 4 | 12.8, 4 of 4 | 1.0, 3 of 4 |
| clusters by need and shape (kept) | 50.0 | 5.0, 4 of 4 | 26.5, 4 of 4 | 2.0, 4 of 4 |

Wrong guesses:

- That screening would help as a feature. A shape that has several needs has no typical one, so its precedents counted
  against a need that none of its sightings had. Only 10 of 158 sightings that needed keys or values were triaged.
- That screening could match by anomaly type. The checker often renames the cycle in a cut, and the stored proof does not
  survive new keys, so about two thirds of the sightings that seemed to need their names did not.
- That a larger share for screening is better. With a quarter, and an eighth for explained sightings,
  `promotion-drops-last-key` was uploaded in no seed.

The cost is fuzzing time: with 13 bugs the simulation ran 3.3 million statements instead of 4.4, and with 6 bugs 4.2 instead
of 4.9. With processes, 13 bugs in 150 s gave 11 published bugs before screening and 12 after it, in one run each.

### Task order

Unreduced findings held a slot for 60 to 180 s each, and each family of them counted as a new group. They now share an eighth
of the slots once there is a case. Confirmations wait for queued shrinks, and a shape's second finding waits for the first
ones of other shapes. None of these was measured by itself.

Commit `b9e6dbf` confirmed only the first finding of a group. `ClusterFaultIT` failed, because P3 asks for a label on the
finding of every case, and `d97428d` removed it. A flood therefore still ends with a queue of confirmations.

### What remains

- A coin toss that misses 75% of all write conflicts makes every removable trigger of another such bug removable, so
  1-minimality forbids its case. `last-commit-only` hides `timestamp-wraparound` in the same way.
- An unreproduced finding takes about 100 s to give up, and each failure raises its shape's quota.
- The label's 20 to 40 starts could also carry the packs of the minimality check, which would save a third of the starts. Not built.
- The short key `y` lies in the faulty shard of `last-shard-unchecked`, so some cases of other bugs also count for it.

### Final measurement

The table is in `journal/measurements/shrinking.md`. There was time for one run of the old commit for each engine and one or two of
the new, not three alternating ones. The first new `snapshot` run shared its cores with the old run's audit for its first
80 s or more. `locking` went from 7 of 9 to 6 of 9: the old commit had a case that failed with `reserved-10` alone and also with
another bug. All three missing bugs are published once the two commonest are off. Whether those hide them by 1-minimality, or
the coarser shapes do, was not examined, since that would be tuning on reserved bugs. In the second `snapshot` run, two cases
had the group of `publish-before-install`, and neither counted for it.

An earlier build, `fb0d58f`, also passed the audit in all of 200 shrinks at 10% drift and 100 at 30%.
