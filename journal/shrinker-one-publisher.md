# One publication for plain, fault and race cases

## The problem

`Publisher`, `LabelSeries` and `RemovalCheck` had ten branches on faults and races, and three guesses at what is slow: a fault, a
long sleep, and lock waits without `WAITS`. Fault cases got fewer replays of their removals. None of the guesses covered slow
statements, so a shrink at 100 ms a statement took 149 s.

## The rules now

- **Removals precede the label**, as they did only with faults. A failing removal then wastes no series. A flaky case pays for a
  second check at its measured rate.
- **A series is queued whole, and cancelled once it cannot pass**, after at least 10 runs. This replaces batches of 10 for faults.
  A pass needs the whole batch, so the order of completion cannot earn a label.
- **Optional replays get 8 s**, by the time for which the shrinker waited for the latest 16. Waiting time includes the effect of
  parallel slots, and is zero for the synchronous replayers of tests. It decides whether variants are compared, how often removals
  are screened, and how many hits remove a maintenance step. A variant that is not compared inherits the reduction's cause.

## At 100 ms a statement

One finding of 83 steps, on one slot, one run each.

| part | with the rules above | and with slow replays counted twice in the classifier |
| --- | --- | --- |
| reduction | 18 s | 18 s |
| classification | 83 s | 52 s |
| publication | unfinished after 49 s, with slower starts | 43 s |

The first version of the double count ended a series by the weighted counts, and judged it by the plain ones. Every probe then
failed, and the cause was wrong. Comparing the cause with that on a fast target exposed it.

Two more mistakes: the shrinker first read the system clock, which the architecture test forbids, and now reads the replayer's. The
loop also remembered only its last check, and never ended when two schedules were each other's typical recording.

A coin toss now takes a median of 159 starts in 3 shrinks, where it took 116 in 8.

## Not done

Queue budgets still depend on whether a campaign declares faults. Measured cost does not separate the two: on loaded cores, a plain
reduction takes 2 to 4 core-seconds, and one with faults 3 to 10.

## Slow starts

With starts of 4 s on 2 cores, a new coordinator and worker kept the cores half busy while every instance slept. Batches of starts
grew from 1 to 8 by doubling, and a first case took six rounds or more. They now grow fourfold below a load of 0.65, up to 16.
The first case then came after 34 s. It had taken 56 s in a run with costlier starts, so the gain of this change alone is unknown.
