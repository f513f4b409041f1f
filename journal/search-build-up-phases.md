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

## Longer sleeps

A sleep was at most a third of its run, and so about 1 s on a fast target. It is now bounded by a tenth of the campaign and by 66 s, and is
rounded down to just above a usual timer period, which pays for most of the longer tail: under 5% of a run of 10 s in a campaign of a minute,
and under 7% in a night. A server that refreshes a snapshot after 8 idle seconds gave a confirmed case of 4 operations and a sleep of 11 s, from a run
with that sleep as its parameter. Its reduction took 12 minutes, which is why timers of 5 minutes were left out.

## A second set of faulty servers

A Python server with 31 one-line bugs was written from the list of kinds, and run with default settings: one campaign each, on one core,
for at most 45 s.

| kind | bugs | statements to a proof |
| --- | --- | --- |
| deletes: of a deleted key, of an absent key, a visible own delete | 3 | 20 to 1,500 |
| values: validation by value, no stamp for an equal value, empty as absent | 3 | 7,000 to 21,000 |
| values: a skipped reversal in one transaction; an append after an own delete | 2 | 93,000; 325,000 |
| clients: read-only, repeatable read, a weaker writer, commit at a disconnect, an inherited write buffer | 5 | 100 to 22,000 |
| order: a snapshot cached for 0.3 ms | 1 | 1,300 |
| an emptied store; 1,000 versions; 1,000 commits; 200 open transactions; a split at 4,096 rows | 5 | 1,500 to 85,000 |
| 1,000 to 10,000 rows, reads or writes; a transaction older than 1 s | 7 | 240,000 to 590,000 |
| 10,000 and 20,000 commits; 5,000 tombstones; escalation at 1,000 reads; 2 idle seconds | 5 | none in 45 s |

Rounds with equal values or mixed writes now write a key twice in a quarter of their writes.
