# Searching for thread races with preemptions

The [manual](../docs/sandbox.md#thread-races) describes the result. The figures are single runs on four cores, of a machine with a load of 50 to 190.

## The problem

Native race runs release statements together, or stop a thread at a random microsecond. They found none of eight race and background bugs in an
unseen C++ engine. Their blocks had no deletes, scans or maintenance, they never stopped a background thread, and a hit gave a statistical case
without a location. The sandbox can suspend a thread at an instruction, so the questions were where to do it, what to run meanwhile, and how to
record it.

## The step

`Preempt` follows the step during which the thread was suspended. It names an instruction, its stack and an occurrence, but no thread, node or
time, since those change when other steps are removed. The executor arms it for that one step. A preemption that is not reached does nothing, so
the reducer needs no repair pass for it.

A preemption run sends no `WAITS` and no `PING`. Those reach the same locations as statements, and would take their preemptions. It waits until no
thread can run instead.

## What we guessed wrongly

| guess | observation | now |
| --- | --- | --- |
| An error is excused only while a thread is suspended. | A timed lock wait expired just after the resumption: a false alarm. | Any error after a delay of 100 ms is excused, unless its text names a defect. |
| A suspension of 1.25 s is below the timeout of any watchdog. | A correct server that aborts when a lock is held for 1 s got two crash groups. | An exit while a thread has been suspended for 100 ms only ends the run, unless its signal or text names a defect. |
| One selection rule serves all steps. | Frequent timer ticks took the preemptions from flushes. A run tried 66 background locations. | Each kind of step has its own adaptive rate, and long sleeps skip their first 3 s: 189 to 248 locations. |
| More simultaneous preemptions find more. | Chains of suspensions gave histories that could not be sliced. | 30% of the runs nest them. |
| The earliest point of the window names the race. | It named callees, such as a row lookup that every statement calls. | The name is the innermost call that contains the whole window. |
| The suspended thread is the one that races. | Some preemptions only held a lock on which the racing thread blocked. | A pass tries to move the preemption to the blocked statement. |
| A lock wait costs as much as 200 statements, as it does natively. | Reductions used up their budget. One drain took over 10 minutes. | A wait costs nothing in virtual time. |
| A sleep can be recorded with its planned duration. | A sleep that a preemption had cut short replayed with other timing. | It is recorded with its actual duration. |
| The share of preemption runs can be counted in runs. | They are short, so they got little of the time. | A turn has several of them. |
| The lock-step `free` strategy on two cores is a stress test. | It found nothing on Badger. | Sessions run freely: 4 sightings in 5,500 transactions, in one of two runs of 5 s. |

## Cost

A statement of the [native engine](yardstick-native-engine.md) passes about 18 candidate locations, of about 700 in all, and takes 1 to 2 ms. A
replay of a short schedule takes 30 to 100 ms. Trying each preemption alone before the general reduction cut four reductions from 53, 20, 27 and 27 s
to 44, 16, 19 and 19 s.

## Results

All campaigns had default settings. A case counts for a bug if it replays with only that bug on. The held-out bugs were never turned on.

| target | fuzzing | result |
| --- | --- | --- |
| native engine, five tuning races | 90 s | `race-8` after 17 s and `race-4` after 23 s, one group and one preemption each |
| five tuning background bugs | 90 s | `background-3` after 41 s, in two groups; `background-6` after 67 s, without a preemption; four findings pending |
| the other six of those ten | 90 s | 375 sightings, but no case after a drain of 30 s |
| `race-6`, with `kill` | 45 s | a case after 11 s, and a second group with a preemption after 53 s |
| no bug, with `kill` and `power-loss` | 60 s | no sighting in 131,346 transactions |
| Badger with a planted race | 20 s | cases with one preemption after 17 and 20 s, in two groups |
| Badger without it | 20 s | no race; both builds have a group for scans, whose ranges Badger does not track |

That is five of eleven tuning bugs, where the goal was 85%. These stages lose the others:

- **Reduction** loses `background-1` and `race-1`, at least in part. Single preemption runs sighted both, `race-1` only once. In the campaign of six
  bugs, the pending findings had 18,000 to 119,000 operations, and none reached a checkpoint.
- **The search** never sighted `race-5`, `race-7`, `background-4` or `background-7` in single runs of 10 to 30 s. We do not know why, because we did not
  read the engine's source.

With every race run made native, a campaign converted the stress sightings of a small C++ server within 2 to 4 replays each, and published one case
with one preemption. No test covers that conversion, and that of a block run has not been observed.

An independent model tester wrote a C++ engine with four races. Two default campaigns of 60 s on 2 loaded cores published three and two of them, after 11 to 66 s.
The race that both missed got a case after 29 s when it was on alone. The three cases of the first campaign named the faulty line, and also failed on a stripped rebuild.

## Open

- Not measured: longer campaigns, more than four cores, and the current releases of real databases.
