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
