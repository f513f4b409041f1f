# Spreading a shrink over the farm

## Problem

A case needs about 40 process starts for its label and its minimality. With 30 s starts that is 20 minutes on one slot, and
a case of 2,000 operations needs 10,000 starts.

## Design

The shrinking slot stays the owner. Replays that queue behind its own are posted as *trials* to a queue in the leader's
memory, and any slot claims one between tasks. Trials stay out of the Raft log, since a lost one is only run again. The
owner takes back an overdue trial, so it never depends on a helper. It uses only the result from where the trial is now:
taking the faster of two replays would bias a label.

## A slow target

100 ms statements, 30 s starts, one instance on each worker, one bug. Each row is one run and includes the rows above it.

| change | workers | result |
| --- | --- | --- |
| equal shares for all owners | 24, on one machine | 14 shrinks, no case 16 minutes after the first acknowledgement |
| short schedules first, then the oldest owner | 100 nodes | no shrink ran. Slots beyond `max_instances` leased tasks and released them: 1.4 million reassignments in 8 minutes |
| leases only to slots below `max_instances` | 48, on one machine | first case 11.0 minutes after its sighting. The first shrink had waited 5 minutes for a run to end |
| the oldest runs end early for waiting replays | the same | the first shrink started after 2.4 minutes, but there was no case after 16 |
| the helper share stays high until a group has a case | 48 nodes | first case after 8.9 minutes |

The fourth row was a surprise. Shrinks and their helpers shared one budget, a quarter of the slots, which was raised only
while a group had exactly one started shrink. Freeing slots sooner started twelve shrinks of one group, which used the
whole quarter, and each ran its 40 starts alone. The row before had been luckier, not better.

## A long case

A finding of about 30,000 operations, 32 one-core workers, a case of 2,004 operations.

| owner | minimality check | in all |
| --- | --- | --- |
| also replays locally, beside a slot of the same worker that helps | 20 replays/s | 466 s |
| only dispatches while 8 trials are posted; the other slot pauses | 45 replays/s | 468 s |

The check became 2.2 times faster, and the total did not. The two runs shrank different findings, and the second spent
285 s before the check, partly on finding 16 removable operations among 2,000 needed ones. One slot took 5,653 s.

Wrong guess: a profile of the owner suggested that building and checking candidates was the limit. Its thread used under a
tenth of the core; the two replays beside it used half.

Not built: a second queued trial for each helper, which would hide the round trip. The owner's core allows an estimated 1.4
times more, on the 40% of the time that the check takes.

## Left

In a drain, every finding of such a bug starts its own shrink: 19 of them left 13 of 32 slots to help. The measurement deleted
all but one.
