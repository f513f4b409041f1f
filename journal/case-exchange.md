# Whether two cases show one bug

## Problem

A night on 400 cores gave 84 groups for 14 bugs of the native engine, and more rules for names had not reduced that ([race-groups](race-groups.md)). The first case of each of its 66 groups
that had one was labelled by replays with one bug on. They showed 13 bugs.

**A wrong guess** was that the groups of one race are different points of one window. That explains few of them. In most, the thread in the window is not the suspended one.

| bug | groups | how their cases differ |
| --- | ---: | --- |
| `background-3` | 21 | The commit is suspended, is held in a write or a sync, or waits for a lock of a suspended scan or collector. |
| `race-6` | 14 | The commits are raced, held or suspended. The restart is a kill, a power loss or the repair of a disk. |
| `disk-5` | 7 | The kill follows a deletion, a renaming or a sleep. The flush is started by time or by volume. |
| `background-1` | 6 | Another point of the compaction, a second suspension, or kills that only create tables. |
| `disk-2` | 5 | Earlier kills, or a suspension that only shifts time. |

## Decision

Each case is first brought into a normal form by itself, and the forms are compared. `isofarm.shrinker.exchange` describes them. A normal form needs no well-reduced partner, is found once
for all pairs of a case, and needs no stored location, so it serves a rebuilt or stripped binary too.

## Rules for races

The figures are the shares of each case's window in which the other fails. Windows were measured at every atomic instruction and system call of the statement.

| rule | result | kept |
| --- | --- | --- |
| The windows overlap. | `race-8`, `race-2` and `background-3` all fail in `insert_version`. | no |
| Each case fails at the other's point. | The same wrong merges, and no held or raced case has a point. | no |
| The windows have the same end, or are nearly equal. | `race-8` and one form of `background-3` have 1.0 and 0.8. | no |
| One window lies in the other. | `race-1` lies in a window of `race-2` (1.0 and 0.09), whose case has both bugs' steps. So does `race-8` (1.0 and 0.36 to 0.64). | no |
| Both or neither need background work, by replays without it. | Separates `background-3` from the others. Two cases of `race-4` lose their needless sleeps. | yes |
| Both shares are at least 0.65. | The lowest of a merged pair without background work was 0.70. | yes |
| They are at least 0.9 if only one case has two writers of a key. | 0.64 for `race-8` and `race-2` was too near the limit. Forbidding such merges split two JVM races. | yes |
| A statement's window against background work may lie in another. | `background-3` has 5 points if the memtable is empty, and 20 otherwise. A task's own window may not, since two bugs of one flush are often nested. | yes |
| The statement with the fewest waiters is the suspended one. | A lock holder's points also fail, but belong to any bug whose thread needs that lock. | yes |
| A background thread is tried at its 16 most similar points. | With its own point alone, two bugs of one job merge whenever both points lie in the inner window. | yes |
| A background thread's point that comes too late is tried with the case's own hit count. | Two cases of one race in different runs of a timer [did not match](bug-stripped-background-race.md). | yes |
| A window with over three quarters of a statement counts as none. | Three cases of another engine failed at 16 of 17 points or more, in the shim library. Cases of any two bugs would match there. | yes |
| At a plain access of the same call, any failure counts. | Four cases of `race-9` with different crashes got one group instead of three. | yes |

Four details decided whether a normal form fails at all.

- A suspension lasts about a second, and a held call can last ten. The overlap is first narrowed to the part of the sleep in which the timer fires.
- A timer can fire during a statement by chance. The last 20 ms of the preceding sleep therefore move into the suspension.
- A statement can run in a thread that has never read a socket, as in a pool. The first version tried only client threads, and merged 1 of 11 pairs of an engine whose threads were classed otherwise. All threads of the step now count.
- Raced statements reach the target in any order, so the later one is also tried as the suspended one. Two cases of `race-6` had no window without that.

## Rules for faults

A power loss or a disk error is replaced by a kill if the failure stays. A kill is then moved after the first two deletions and renamings of its sleep, which gave all seven cases of `disk-5` the
same single position. Syncs are not counted, because their number depends on what has started the flush.

Other faults are compared by the first change that they lost, without its numbers, and a crash also by the target's last line. That is an observation and no exchange, so it is limited.
A power loss without a sleep is never merged, since every missing sync of a commit loses a write of the log. The keys must also have the same statements, such as a delete.

## Wrong merges that were found

- On a build with `-O1`, a case of `race-9` in the collector was moved to the flush four seconds later, where it showed `background-7`. A sleep lasts until its point is reached, so a point now counts only if it comes at most 250 ms late.
- Before a window was found for it, a case of `race-6` that ends with a sync error had the damage of `disk-1`. A damage now counts only if the case fails without its overlaps, and passes with a kill.
- With 16 points for each suspension, a needless suspension of `BEGIN` in a case of `background-1` matched `background-4`. Beside a background thread, a statement without a window of its own is now ignored, and two cases must suspend equally many statements.
- By reading the code: any loss after a sleep also occurs with a kill after `disk-5`'s deletion. A case that fails once the sleep's work has finished now has no kill position.

## Results

All pairs were compared, and groups are the connected cases. The filter on keys was left out, which can only add merges.

| cases, model-labelled by replays or by their build | bugs | cases | groups | groups with two bugs |
| --- | ---: | ---: | ---: | ---: |
| The first of each group of that night. The rules were tuned on these. | 13 | 66 | 19 | 0 |
| Up to eight of each group of a later night. Two of them led to the rule for raced statements. | 13 | 58 | 22 | 0 |
| A short campaign with other bugs, mostly held-out ones. It led to two corrections. | 7 | 17 | 10 | 0 |
| The JVM engine, mostly from builds with one bug, compared on the build with all. Not tuned. | 8 | 22 | 10 | 1 |
| The durable stand-in with kills and power loss. Not tuned. | 6 causes | 7 | 7 | 0 |
| The race cases of another C++ engine, on the C shim library. They led to the rule for pools. | 5 | 12 | 6 | 0 |
| Up to two of each group and bug from that engine's night on 400 cores. They led to the limit of three quarters. | 8 | 33 | 26 | 0 |
| Badger's planted race, whose window runs through three goroutines. | 1 | 2 | 1 | 0 |

Of those 26 groups, 13 are cases of two bugs that need no overlap, and most others fail only under a few seeds. The goal of 1.5 groups for each bug is missed there.
The JVM's mixed group has a case of the early timestamp whose schedule, on the build with all bugs, also fails through the unlocked validation.

For muted races, 9 cases from a stripped `-Os` build and 13 from `-O2` were compared on each of those builds and on `-O1`. The pairs of `race-1`, `race-4`, `race-8` and `background-1` matched on all
three. So did those of `background-3`, except for one case with four suspensions. `race-3` did not match, and `race-9` in a part of its pairs. Seven other cases of three races, from `-O2` and a stripped
`-O1`, were grouped rightly on both builds.

A case of the native engine costs 30 replays in the median and 185 at most, mostly 0.2 to 1 s on four cores, and one with a window on the JVM 14 to 61 replays in 1 to 2.5 s. A pair of known cases costs at most 24 more, and mostly none.
A search of all points of a background thread on another build costs up to 420.

## What stays apart

- The two sides of one race, such as a scan and the insertion that it reads, or a flush and the compaction that waits for it.
- One window whose other step is background work in one case, and a plain commit in the other, as with a collector that also runs after some commits. Equal windows do not prove one bug.
- A case whose statement meets a timer by chance, without any overlap, and one with dozens of suspensions.
- Nested windows without background work. One form of `race-2` has 3 of its 16 points, and no measure tells that from `race-1` inside `race-2`.
- A data race with a memory error on a build with other options. Its effect depends on the heap, so the case often does not fail there.
- `PUT`, an event, `DELETE` and a kill, with a checkpoint, a sleep or a restart as the event. Exchanging the event turns one case into the other, which then fails by either bug, and the stand-in has several bugs of that form.
- Timer and task bugs without a fault or an overlap, and network faults. They have no normal form.

A power loss in the middle of a flush can still be merged with a bug that a kill at a deletion of the same flush shows. Its schedule then has both bugs.
