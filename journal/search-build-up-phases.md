# Build-ups that serve more cycles, and findings that shrink

## Problem

Compared with the list of thresholds, the generator of [search-reach.md](search-reach.md) had these gaps: no more open
transactions than sessions; at most 6 parked rounds, nearly always stopped after their first commit; no open cycle while
existing rows were split, deleted or vacuumed; an empty store only in a run's first 5,000 steps; sleeps counted in statements,
so that a slow target never got a long one; and no disconnect during a lock wait.

## Decisions

| gap | decision | why not otherwise |
| --- | --- | --- |
| sessions | with the default `sessions`, a build-up borrows up to 300 connections, or 50 from a SQL server | more would exceed 1,024 open files or 100 connections, and look like a crash |
| splits and merges | phases (load, load or delete, maintenance), each with its own parked rounds | only the first vacuum after a deletion removes pages, so trailing rounds almost never span it |
| masking | a third of the second loads is rolled back, and a third runs at read committed; rounds around commits use distant keys | under page locks, a tracked insert aborts the cycle for a valid reason. Reasoned, not measured |
| empty store | clearing epochs anywhere in 30% of the runs; each segment is checked alone | the prefix checks were quadratic |
| sleeps | one in each run, Pareto-distributed from 1% of its expected time | one long sleep fires every timer that several short ones would |
| cancellation | a recorded probe stage, once in a run | an unrecorded probe would change the counters of the fresh instance, and so the replay |

## PostgreSQL as the gauge

Its log gives a reason code for each serialization failure, which shows the paths reached without mutating it. One minute on
4 loaded cores gave six codes, and none of those for summarized transactions. Summarizing needs more than 2,000 commits, and
a build-up could at most double the run so far. It may now quadruple it, 30% of the sizes come from the top third, and rounds
also park after their second writer. The next minute logged "conflict out to old committed transaction" four times. "Conflict
out to old pivot" did not appear in it.

## Found is not published

The first whole campaigns (25 s, 8 cores) sighted `open>128`, `large-store-emptied` and both timer mutants, and
published none. Every cut either dropped the state or exceeded its budget, and retries are scarce. The cheap cuts now include
one for each kind of volume:

| cut | effect on an in-process mutant |
| --- | --- |
| the first operation of each open transaction | `open>128`: 4,103 steps to 137 |
| rows, in batches | `inserts-meanwhile>512`: 6,780 steps to 522 (in one batch) |
| all versions of the cited keys | `key-versions>64`: one of two findings reduced, against one of three |
| a sleep of 150 or 600 ms in the longest gap | `idle-millis>100`: from no case to one after 30 s |

The first cut failed at first: a transaction that is still open at the end of a finding ends, for the splitter, at its last
operation, and so overlapped nothing. The row cut ahead of the filler with distinct keys cost 564 to 614 starts under drift,
against fewer than 500, so it comes after it.

What remains is the price of 1-minimality. A case of n distinct operations needs about 2n fresh starts, and one with a sleep
pays for it in each of its serial replays.

## Whole campaigns

In the final series of 24 campaigns, one for each mutant, all were sighted and 17 were published within a minute. That series
published no case of `idle-millis>100`, although an earlier campaign had. Stack samples showed why: classification, the
comparison of variants and screening made about 250 serial replays, each with the sleep. A schedule with a sleep above 60 ms
now gets fewer repetitions and no comparison. That about halved its time in process, and the next campaign published the mutant
after 57 s on 4 cores. The other two timer mutants were not run again.

Findings that stay unreduced show as provisional groups, up to four for one threshold or timer mutant. Two of the five reserved
mutants of values, clients and order also had two groups.
