# One group for one race

## Problem

A race is named by the call that contains its window. Default campaigns of 20 s on two cores, each with one race, showed why one race still got several
names, and why two races shared one. A second name fails a night although the first is muted.

| observation | cause | change | after it |
| --- | --- | --- | --- |
| Two JVM races were both named `readRow`. | A JVM's location has one frame, so the earliest point was the name. | In a survey, the agent records each hit's stack trace. | `commitWrites` |
| One JVM race was also named `writeRow`. | A survey kept four hits of a location, which an earlier loop had used, so the neighboring point was missing. | It keeps 64. | one name |
| The same race was named `lambda$commitWrites$2`. | The window lay in a closure, whose number also changes with an edit. | A closure has the name of its function. | one name |
| Badger's race had three groups: `commitAndSend`, `doWrites` and `writeRequests`. | The window runs through the goroutines that the commit waits for. | A preemption moves to the client's thread if the failure stays. | one name |
| It later had a fourth, `writeToLSM`. | A reader sees half of a commit only late in the window. | The move is also tried with a reader that reads again after the resumption. | one name |
| And a fifth form, with `doWrites` suspended while it was idle. | The next commit then waits in its own window. | The preemption moves to the first statement that waits for the thread. | one name |
| A client's race also had a group "and background work". | Its sleep fired no timer, but let the suspension time out. | Such a sleep is no condition. | |

Two more changes follow from the code and have only unit tests. Stacks are cut at 16 frames, and were compared from their outer ends, so two points of a deep
call had no common frame. A window was extended over plain accesses only if the finding's own point was one.

## A muted race on a changed build

Nights alternated between builds with `-O1` and `-O2`. Two of five failed for the muted race, because "the waived build fails far less often": the failing location
there was not the most similar one, so 1 of 16 replays used it. The comparison now measures the waived build at the location where it has failed. That needs the same
function, since an older race elsewhere in the statement must not cover an added one.

## Rejected

- **Trying the other statement's locations, and taking the least name.** Two races between the same two statements, such as two commits, would share a group.
- **A key without the location,** such as the verbs of the two statements. Two of the native engine's races are between commits, and a second variant does not hold the drain, so it could lack a case.
- **Merging causes whose windows intersect.** It needs a replay for every point of every step, in each reduction, and `store_writes` is in the windows of two bugs.

## Preemptions that are not the cause

The drill on 1,000 workers gave 12 and 22 groups for four plain bugs, some named after a race or after a thread suspended in the shim library. On four cores none of about
190 reductions of that build did, so the cause is inferred from the code. The stand-in's event loop executes queued requests in order, unless its jitter delays one. The
reducer tried only two orders without a preemption, the suspended statement first or last, and a slice without preemptions only the order of the releases.

- **A wrong guess:** findings with shuffled queues, which a generator built on the real stand-in, never needed their preemption, because that queue is first in, first out.
- **The change:** a short schedule with a preemption or a raced step is tried in the distinct orders of 50 linearizations. So is the narrow slice of a finding, before any long one.
  That costs a true race 4 to 25 further replays, of 10 to 40. `NeedlessPreemptionTest` has a target that reverses its queue.

A night on 400 cores, with 14 bugs of the native engine, gave 50 groups that named a suspended thread. In about a third, the preemption was missed or did nothing: the case failed
under at most 3 of 32 other seeds, and any edit lost it. In three more, the preemption only made each step wait for background work. Two experiments now precede the name, for
about seven replays: whether other seeds fail, and whether the failure stays if that one thread is not suspended. Background work is a condition only if it starts during the suspension.
Reduced again, nine such cases had one cause instead of nine, and four crashes one instead of four.

## Fewer names for one window

The first cases of that night's other groups were reduced again, on the same binary.

| change | replays for a race that it does not concern | causes that it removed |
| --- | --- | --- |
| A statement that waits for the suspended thread is suspended instead, before the holder's step, at the 8 points most similar to where it waited. This replaces two rules that each tried one order. | 9 for each of up to two waiters | 3 (`get_view` twice, `acquire_intent`) |
| A window may have a gap of 4 points, in which the thread holds a lock. | 8 | 1 (`assign_sequence` with a kill); `find_row` went to one of these two changes |
| The first needed suspension names a case that has two. | 0 | 1 (`commit_writes`) |
| The background work inside a suspension is removed, at 10 similar points. | 10, if it has such work | 1, on a build with `-Os` |

The race of a commit with the rotation of the memtable kept four names. Its window really differs between schedules: with an empty memtable, only the points after the first insertion fail.

## The gate does not rely on the name

An [experiment](bug-muted-race-covers-others.md) has since replaced the rule of this section.

Names therefore do not converge, and a changed build whose only bug was a muted race passed in 31 of 44 nights. A muted race now covers every race with the same kind of failure and the same
faults whose schedule fails on the muted build. That had been rejected, because a second race of the muted build passes if a later night is the first to find it. It is now a stated limit: such a
race is no regression, it still gets a group and a case, and a race that the muted campaign reported and the user did not mute keeps failing.

With that rule alone, 2 of 24 nights still failed, both of one series, and an added race's night also blamed the muted one. The comparison had guessed the location on the muted build:

- It failed there at a location with another name, so the stored schedule's rate of 1 in 16 counted. A location now counts if either name is in the other's stack, or is an offset in a stripped binary.
- It failed at none of the 15 most similar locations, and was called absent. The comparison now tries all locations, as a retest does. That took an added race's comparison from 2 to 4 s.

Both stored cases then failed in 8 of 8 replays on the muted build.

On a stripped build with other compiler options, two retests did not end within a drain of 90 s: the amplified variants came first, each with surveys of its own. The search of the locations
now precedes them, and one such retest takes 9 s. A stripped race still gets a new name on each build.

## Races beside a fault

The same night on 400 cores then gave 70 groups instead of 83, with the changes of the whole project. In another, 13 groups were lost commits that need a fault and "a race of A and B". They had
five sets of faults, and otherwise differed only in the verbs. Beside a fault, the verbs now separate only variants. That night was not repeated with this change.

## Nights after these changes

Each series muted the groups of its first night, and then tested changed builds with `--fail-on any`, on two cores with a drain of 90 s. The native engine rotated between `-O2`, `-O1` and `-Os`,
Badger between builds with and without inlining, and the JVM builds differed only in a file. The old code was not measured again; its 31 of 44 had other conditions.

| race | fuzzing | nights that passed |
| --- | --- | --- |
| `race-4`, `race-7`, `race-8` | 15 s | 15 of 15 |
| `race-8`, stripped | 15 s | 4 of 4 |
| Badger | 15 s | 4 of 4 |
| `background-1` | 15 s | 1 of 3; twice exit code 3, with three unreduced findings of 1,300 operations |
| `threaded-early-timestamp` | 30 s | 4 of 4 |
| `threaded-unlocked-validation` | 30 s | 0 of 1; exit code 1 for unreduced findings with anomalies of other types |

The goal of 19 in 20 is missed, and all three failures were timeouts of the drain. Since the last of them, any unreduced finding awaits its replay on a build with a muted race, which
gives exit code 3 in such a night. That has only a unit test. Short nights also sight few races, so they test the names less than a long night would.

A second, added race of the native engine failed its night in 3 of 7 nights of 15 s, in 2 of 3 of 50 s, and in the one of 100 s. No night that passed had a case of the added race;
in the four of 15 s, triage saw at most one sighting, of the muted race. An added JVM race gave exit code 3 at the drain's limit.
