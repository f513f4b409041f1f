# The drain

## Problem

After 2 minutes of fuzzing, the median drain took 124 s. The debug log of a worker gives the time of each job. `benchmarks/farm/four-bugs.yaml` on four cores, one run:

| core-seconds | fuzzing and triage | reductions | publications | their remote replays | labels of findings | idle |
| --- | --- | --- | --- | --- | --- | --- |
| while fuzzing, 120 s | 296 | 7 | 81 | 48 | 25 | 3% |
| in the drain, 124 s | 1 | 0 | 49 | 19 | 200 | 48% |

Every cause had its case after 56 s. The drain published further variants for 40 s, and then labeled 15 whole histories, one replay at a time, on half of the slots.

## Changes

| change | why | gain |
| --- | --- | --- |
| A drain does not wait for further variants | A flood has more than any drain can publish | up to a third of the fuzzing time |
| It waits for one label of each cause, that of the shortest history, whose ten replays are queued together | A label replays up to 600,000 steps ten times | in the run above, 2 of 15 labels remain, computed |
| A job that the drain would wait for may spend what the other classes have left of their budgets | Variants had spent the budget of reductions, so new causes appeared only in the drain | not measured alone |
| A second case of a flaky variant has the class of repeated attempts | One coin-toss bug got four flaky cases, of 10 to 64 s each, ahead of other variants | not measured alone |
| The classifier chooses its guarded feature again once it knows that a schedule is intermittent | One chance miss made a pause "needed". Each such cause cost a publication of 40 to 64 s | a false pause point in 74 of 1,000 classifications of a coin toss, then in none |
| An intermittent cause explains a slice if that misses once in five replays and its plain form hits once in five | One replay dismissed half of the slices of every reliable bug with that symptom, and reduced half of the coin toss's own | dismisses 85 of 100 own slices and no reliable one |

## Findings that no attempt reproduced

Two drills on 1,000 workers ended with pending findings of `pair-rare`, a collision of checksums of values. Sixteen runs of `fuzz` with 300,000 statements each gave 325 sightings of it under drift.
The first attempt missed 8, and reduced one to 60 operations with the cause "needs many operations", which is the group that had no case in the drill.

- Most needed a list of 30 to 200 elements. A slice with all of its appends is long, and one chance abort changes the value.
- One had a transaction of 500 statements, which drift aborts in most replays.

A *compact slice* puts the value that the proof's transactions read, and omits their operations on other keys. A key with a put has no version order, so any anomaly on the key counts.

| slices | missed, of 325 | over 25 operations |
| --- | --- | --- |
| before | 8 | 1 |
| merging consecutive commits into one append (rejected) | 3 | 2 |
| compact slice, on those 9 | 0 | 0 |

Merging failed because the order of blocked commits and the outcome of a disconnected one are known only from the reads.

## Waits

| wait | where it showed | change |
| --- | --- | --- |
| The classifier waited 2 s and then 10 s to learn whether a stale read is a loss | 85 of 480 core-seconds on an `lsm` build, and 13 s for each such reduction | It first checks whether the same replies after 10 s would prove anything |
| One in eight runs with sightings audits its missing writes | a drain of 14 s that waited only for one such run | A run within `statement_timeout` of the end skips that sample. A run without sightings is always audited |

## Sightings of stress runs

A stress run records when each statement was released and answered, but not when it took effect. Its slices were replayed with their races, and then searched for a preemption.
Of about 930 such sightings of the drill's four plain bugs, 22 missed in the first attempt. Their second took 20 to 47 s, and two missed in all four, which would violate P5.
A slice is now first replayed without a race in 48 random orders that the history permits. All 22 are reduced in the first attempt, in 0.2 to 2 s.

## Plain bugs of sandboxed runs

Such a case kept its `seed` step, so it needed the sandbox for every replay. A publication now replays the reduced schedule natively, and continues there after seven hits in a row.
The coordinator derives the case's mode from the missing step, so no stored record changed. Converting the finding instead was rejected: its history would no longer be that of its seed.

## Result, and what is left

On 12 unseen builds and 8 cores, the median drain is 7 s ([figures](measurements/campaigns.md)). The changes were measured there only together. Of a median campaign's 960 core-seconds,
runs took about 250, triage 450, publications with their remote replays 300, reduce jobs 50 and labels 55; slots that wait add to more than the cores.

- Four drains reached 30 s. In two, a reduce job of 60 to 90 s, or its repetitions, began late; such a job is serial. In `je` and `locking`, each case cost 15 to 60 s, so first cases outlasted the fuzzing.
- Six of nine missed bugs were in a reduced schedule or slipped out of one, so more fuzzing would not have helped. Causes do not tell them from a commoner bug.
- A bug that needs 275 earlier commits is classified on a reused process, where it can get three causes. Each is then reduced again on fresh instances, in about 150 replays.
- A first case on 4 cores takes 7 s: 2.4 s to its first reduction in a cold JVM, 1 s for that, and 3.5 s for the publication.
- On 1,000 workers the four bugs gave 22 groups. Most surplus groups have one case, from a rare classification or from a race or a preemption that a plain bug does not need.
- Not tried: a cache of a run's transactions for its slices, the executed code as a signature, and finishing further variants after a campaign's end.

## A case that needs two bugs

Without the wait for variants, the demonstration once ended with a read skew's only case being a lost update of five operations, which needs both bugs. The plain read skew of four stayed pending.
A drain now also waits for a variant that is shorter than every case of its cause, or that has the anomaly of the title while the only case has another.
