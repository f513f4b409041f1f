# Introduced groups, masked cases and further cases

## Problem

With 3 to 7 old bugs on, a bug that was added on the second night had a case in a `new` group in 18 of 31 trials. In 8 the night
had no new group at all. On an unchanged build, 17 of 32 later nights had one. So `new` neither found yesterday's bug nor stayed
quiet without one. Two causes were in the grouping: a cause key is a heuristic, which two bugs can share; and a finding that
1-minimality turned into another bug's case left only a file that no table listed, and its group vanished with its duplicates.

## Deciding `introduced`

The job that replayed a new group's first case on earlier builds now also replays every failing case on the baseline.

| Question | Options | Choice |
|---|---|---|
| What is replayed on the baseline? | A full retest, with neighbors, larger counts and the original finding; or the stored schedule | The stored schedule. The baseline has old bugs, often with the same anomaly and key, and a variant that meets one would give `false` and exit code 0. The price: a build that only moves an old bug's trigger is reported as introducing it. |
| Is an absence enough? | The absence test alone; or also replays on the tested build | Both. The test trusts the case's labeled rate. `BuildComparisonTest` labels a 5% bug with 10 of 20, for which about 33 runs pass with probability 0.18 (computed). A flaky case must therefore fail 20 times on the tested build in as many runs as passed on the baseline, which equal builds do with probability 2^-20 at any rate. |
| Does the reduction's own comparison count? | | Only to choose the group until the job has a result. It rests on a few replays on reused instances. |
| Are earlier verdicts reused? | | Failures are. An earlier absence is replayed again, because the page needs the first difference. |
| Another anomaly on the baseline? | Unknown; or `false` | `false`, since one bug gives anomalies of several names. A crash against an anomaly is unknown. |

## Keeping it out of an older group

| Option | Result |
|---|---|
| Treat `introduced/KEY` as a cause key of its own | Rejected on paper. A second bug with that key would join the first one's group weeks later, and the next night's plain sightings would open another group. |
| Split a case off when its verdict arrives | Rejected on paper. Its pending findings stay behind, and reopen a fixed group. |
| Routes from a key to a group that hold for one campaign | Built, as `CauseRouting`. The leader recomputes them from the evidence and logs the changes, so a route can be revised, and never moves an earlier night's cases. |

The same routes send a key's findings to the group that still fails when another group with that key is fixed.

A verdict that a case fails on the baseline takes one replay, and an absence over 40, so in order of arrival the webhook would get
introduced groups last. Other groups therefore wait until fuzzing and the comparisons have ended.

## Further cases

The proposed rule was that a trigger which contains a known one gives a further case of that group. It was judged on the cause keys
of single-bug builds: 19 plain bugs, 5 that need a kill, 3 races and 3 that need a partition. The bugs with kills and partitions
were classified by the classifier of 2ad86e63. The relations below are model-labelled.

| Relation of a bug's second key to its most frequent one | Bugs |
|---|---|
| contains it | 3 |
| same symptom, other trigger | 2 |
| same trigger, other symptom or error text | 2 |
| unrelated | 1 |

So containment removes 3 of 8 spurious keys. But it also joins distinct bugs: `compaction-drops-tombstones` contains both
`delete-only-unflushed` and `checkpoint-drops-open-writes`, and a bug that needs nothing is contained in every other bug with its
symptom. Within one campaign the rule would hide about as many bugs as it removes duplicates, and most masked cases would
join the group that masks them. It is applied only against groups of earlier campaigns, and only while the baseline does not
speak against it. The cause still gets its case and its retest, so a build that fixes one of the two splits the group.

Joining by symptom alone would remove 5 of 8, but makes every lost update one group. It was not built.

## Measured

`yardstick draw nights --first-seed 301` for `h2`, `locking` and `sharded`, at 30f47f53: three nights each, with 45 s of fuzzing and at most
2 minutes of draining, on 3 cores of a loaded machine, once. That is far too few nights for a rate, and only 2% of the sightings
were examined, so longer nights will meet more rare keys.

| | |
|---|---|
| added bug has a case in a `new` group | 3 of 3 |
| in an introduced group | 2 of 3; one of them has the title of an old group, "stale read; needs a scan" |
| other groups marked introduced | 0 |
| unchanged nights with a `new` group | 0 of 3 |
| new groups per bug | 22 / 20 |

The miss is a limit of the definition. The added bug's case fails in 20 of 20 replays, but an old bug that fails half the time
shows in the same schedule, so the case is not absent on the baseline.

`draw repeated --first-seed 301` at 775dbd85, with 30 s of fuzzing and 90 s of draining on the same cores, gave three nights each of one
kill bug and one race; a second race was never sighted. Each bug got 2 groups, and 2 of their 4 later nights had a `new` one:

| Second group | Consequence |
|---|---|
| The same kill, checkpoint and delete, under another symptom | An equal trigger of two or more conditions now counts whatever its symptom. One condition is too few: `dirty-read+abort` and `wrong-version+abort` each come from bugs that lack the other. This rule was fitted to that run, and not measured again. |
| A commit that races with `gc` instead of with a commit | Still a group of its own. |

## Wrong guesses

- The job was assumed to work for any finding. The rule for leases treated it like a confirmation, and refused it once the
  finding was confirmed, which every retested case is. The leader then offered it 113,000 times in three minutes. The in-memory tests
  never confirmed a finding; one now does.
- Inheriting a provisional group's muting by type of failure would mute every later bug of that type, because every unreduced
  finding passes through that group. An edit now records the findings that it covered.
- Taking progress samples on every tick changed the state that a log of format 2 gives, so a replica that started from a snapshot
  would have differed from one that replayed the log. The fixtures of format 2 showed it.
