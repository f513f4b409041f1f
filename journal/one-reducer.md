# One reducer, and causes by experiment for faults too

## The problem

Plain schedules, races and faults each had a reducer and a classifier, and the plain classifier had a fourth reducer, with its own
editor and its own statistics. A fault's cause was read off the reduced steps, so every step that happened to remain made a new group.
Triage on the workers also needs three things that none of them offered: a failing slice without a reduction, a comparison with the
previous build, and a replay with only the conditions of a known bug.

## The design

- A phenomenon cites its accesses as a proof does. So one `Reduction`, one unit tree and one `Trial` serve reduction, simplification and
  classification, which differ in their passes and their oracle.
- `WorkloadFeature` names, detects and removes each feature. A new kind of fault is covered by its action's name.
- The cache stores replays and not verdicts. A cache of causes is useless, because 59% to 88% of reduced schedules are distinct. But the
  classifier renames keys, values and sessions as one of its experiments, and the *minimal* schedules of one bug then coincide. The renaming
  is replayed, so unlike the former cache of reductions this one cannot merge bugs that depend on keys.
- A search adopts a candidate at its first hit, measures the result's rate, and restarts with a strict test only if the rate fell.

[Replays for each sighting halved](measurements/groups.md). The gains of the cache and of the other changes were not measured apart.
All figures here are single runs of `benchmarks/run groups` on a loaded machine.

**The code did not shrink.** The goal was 6,500 lines. Without retests, the module went from about 9,300 lines to 10,800. The three reducers
were mostly lists of edits and not duplicated loops, and the control replays are new. No edit was dropped:
[the earlier ablation](cause-classifier.md#what-could-not-be-removed) found most of those that it tried to be needed.

## The baseline

Under identical builds each hit falls to either build with equal probability, so 20 hits and none on the baseline have a probability of 2^-20 at
any rate. Ten differing pairs in a row have no more. A coin toss gave no `INTRODUCED` in 10,000 comparisons. That argument assumes
independent replays, but two reused processes differ for good if a bug depends on a flag or a counter of the process. So a cause is marked only
after the same test on fresh instances, once for each key.

## What failed

| attempt | result |
| --- | --- |
| adopting a candidate's first hit as its recording | a random abort or a late reply stayed in the cache, and became a condition: 8 of 687 sightings, 2 extra groups. A hit with a new abort or wait is now repeated, and the most regular one is kept |
| measuring a phenomenon's rate on any transactions | three writers give a coin toss several chances, so it looked reliable and "needed" a third writer: 8 of 224 sightings. Rates are now measured on the same transactions |
| a strict test only in the second run of the passes | a reliable bug still slipped to the coin toss beside it in 1 of 10 seeds. Any fall of the rate now restarts from the last reliable schedule |
| counting a first disturbed miss as noise, with 16 hits | a coin toss passed as reliable in 1 of 10 seeds on a schedule with four writers, whose misses all differ. After any miss, twice the hits are needed |
| rejecting only edits that keep a needed wait and make it unnecessary | removing the blocker removes the wait and the key's only version at once, and reaches a bug of absent keys. Losing the wait is rejected too. On eight bugs alone (327 sightings) that added no group |
| eight times the budget at each retry, for every slice that fails once | findings whose proof took several coincidences cost minutes and still missed. Accepting any anomaly after all other stages still cost 13 to 37 s. An anomaly on the same keys now counts at the first attempt: reduced sightings of one rollback mutant went from 30 to 54 of 60 |

## Merging and slipping

Slices and their reductions were replayed on the builds with one bug, for five builds with 5 to 7 bugs. Few slices of one bug had a reduction that
failed only with another. Bugs are lost in the key instead: three H2 mutants are all "stale read; needs a scan". So the key now has
a cycle's context and, for a bug with no other trigger, chance. The former separated one more bug of 28. The variant has the exact symptom and all
conditions, from before any step to a more basic symptom. The three mutants still share a group.

Two proposed rules were judged on the keys of the 26 builds in the performance table. Of the 19 bugs alone, three had a second key.

| rule | second keys that it joins | distinct bugs that it merges |
| --- | --- | --- |
| the same specific trigger, whatever the symptom | 0 of 3 | a dirty read and a missed own write, which both need a scan |
| a trigger that strictly contains a known one with the same symptom | 0 of 3 | `phantom` and `newest-writer-only` with `write-skew` |

Neither is used within a campaign. The symptom is ignored only for pause points and races, whose effect depends on the next statement.
Containment is used [against earlier campaigns](introduced-groups.md), and where a fault's published case shows that a condition was none.

The plain form, with the first cause of each key, explained 50% to 95% of the sightings of most keys. For one JE mutant it explained 3 of 46,
probably because the cause described a more basic symptom than the slices have. `Cause.conditions` now describes the finding's own minimal schedule; that
change was not measured.

## Faults and races

| sample | groups, 2ad86e63 | groups, new | replays, 2ad86e63 | replays, new |
| --- | --- | --- | --- | --- |
| six bugs of `durable`; 10 sightings each, and 2 each for the new replays | 7, from 52 reduced | 6, from 37 | 23 | 35 |
| three bugs of `replicated`; 11 and 10 reduced | 4 | 4 | 13 | 24 |
| three races of `threaded`; 14 sightings | 4 | 4 | 54 | 54 |

These samples are too small to show the long tail of groups that a night has. **Experiments make a fault's first cause 1.5 to 2 times as
expensive.** They pay only through triage, where one replay of the plain form explained the second sighting of all five kill bugs that had one.

Plain delta debugging first took 89 replays for one finding. Nearly every chunk held the one needed kill, and each round repeated the rejected edits.
Faults are now removed apart from other units, and a costly search skips every removal that contains what is left of a rejected one. The
former probabilistic delta debugging may still be cheaper; it was not tried as a pass. A quiet period made each fresh replay take 2.3 s instead of 0.2 s, so
searches skip it.

A race's key has its two statements and no symptom: one race gave six anomaly names. A task's window is so long that every kind of statement
falls into it, so the task alone names such a race. One extra group remains, in which a suspended task probably only widens the window of two commits; its
removal is rejected.

## Left open

- A checksum collision had about five groups in a drill, under the conditions that happened to produce its values. Those conditions are now dropped if
  the symptom does not survive a renaming of the values. The drill was not repeated, and an empty value is never renamed.
- A schedule that stays long is classified by its volume alone, which gave one H2 mutant a second group.
- A published fault case still takes about 30 fresh instances, for its label and its 1-minimality.
