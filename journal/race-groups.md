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

## Open

- A window's width depends on the statements and the compiler. On a build with `-O1`, one finding of the native engine's `race-8` was named `release_intent`, a callee
  of the muted `store_writes`, and failed that night and all later ones. Its comparison still had 1 hit in 16, so only a unit test shows the gain of the change above.
  Left to try: name a finding after a known cause's function if that is in its stack and its schedule also fails at a location of that call.
- With a drain of 40 s on two overloaded cores, three of six nights of a JVM race did not pass, because findings of the muted race stayed unreduced.
- A masked case of one race had a group of its own, "and background work", because filler commits that it did not need had stayed.

## Rejected

- **Muting every race that fails on the muted build.** It needs no names, but a second, older race that a later night finds would pass.
- **Trying the other statement's locations, and taking the least name.** Two races between the same two statements, such as two commits, would share a group.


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
