# Faults as an injector over ordinary rounds

This replaces the scripts of [fault-search.md](fault-search.md) and [fault-reuse.md](fault-reuse.md).

## Problem

The scripts had a generator of their own, the workload joined a quarter of the outages, each run measured the timeouts again, and every kind of
fault was woven into one class of 452 lines.

## Design

One round has one or two commits in flight, and an outage takes as long as a thousand statements. So each outage runs up to ten rounds, each in its own
dispatcher, and holds them before a commit. They borrow connections for one transaction at a time.

- **Elapsed time is recorded as sleeps**, which the fuzzing run does not perform. Otherwise a slice without the load ends its fault before the timeout.
- **Stalling the two directions in turn** advances all held commits by one message at each turn. A message count positions only the first commit, and
  heartbeats disturb it.
- **The settings of an outage are not in the `Parameter` table**, where each would cost a draw in every round of every campaign. An outage
  does draw the ordinary parameters, and shares five of them among its rounds.
- **The measurement of the failover is no step.** As `await-recovery` with `statement_timeout`, it made each replay without a failover take 13 s instead of 1.5 s.
  Waiting for blocked statements for 12 failover times put 13 s of sleeps into MongoDB's first findings; the wait is now 2.5 s.

## Tuning in a simulation

Real trials gave one or two sightings a minute, too few to compare designs. A temporary harness ran the source against the stand-in's simulated cluster, with
measured costs for statements and restarts. Simulated seconds for each run with a sighting, over 700 to 1,000 s; `fixed` and `single` elections:

| bug | first version | alternating stalls, more sessions on the faulty node, a reader that spans two commits |
| --- | --- | --- |
| `follower-validation` | none, none | 6, 7 |
| `unilateral-abort` | 335 or none, none | 175, 235 |
| `ack-by-index` | 77 to 117, 35 to 42 | 47, 35 |
| `snapshot-omits-locks` | 88 to 200, 143 to 352 | 233, 234 |
| `read-locks-lost` | one hit or none | the same |

The first row is the reader's gain; that probe was added after reading the bug's script. So were the reads that wait in the sockets of a paused node,
after `lease-counts-ticks` was missed, and they have not yet sighted it. No bug of the stand-in is therefore held out from this design.

## Against the scripts and random faults

Real processes, `--election single`, one bug on, one core and one instance, one run of 30 s each; seconds to the first sighting. Random faults are timed without
their check. The first three columns ran side by side.

| bug | random | scripts | injector | injector, later |
| --- | --- | --- | --- | --- |
| `stale-negative-cache` | 24 | 2 | 12 | 5 |
| `follower-validation` | | 26 | 3 | 5 |
| `snapshot-omits-locks` | | 22 | | |
| `read-before-term-commit` | 18 | | | |
| `isolated-leader-reads` | | | 8 | 3 |
| `ack-by-index` | | 17 | | |
| `partial-scan` | | 7 | 5 | 11 |
| `timeout-reported-aborted` | | 5 | | |
| `retry-applied-twice` | 3 | 24 | 30 | 16 |
| `unilateral-abort` | | | 30 | |
| `scan-validated-locally` | 3 | 5 | 5 | 8 |
| `last-id-reused` | 14 | 23 | 17 | 25 |
| `received-rows-ignored` | 14 | 25 | 17 | 24 |
| `late-commit-accepted` | | 17 | | |
| `log-gap-padded` | | | | 26 |
| sighted, of 18 | 6 | 11 | 9 | 9 |

**No gain over the scripts is shown.** The injector reaches half as many outages a second, with two to three times the steps. The guess that ten
ordinary rounds would multiply the yield of an outage was wrong: most of these bugs need a particular shape of fault, and then any commit shows them. The last
column, on a busier machine, halves the fault-free intervals and checks the history whenever it has grown by an eighth. More outages
a second, with fewer held rounds in some of them, are the next thing to try.

On `durable`, an early version sighted 5 of 6 bugs in 25 s, and the scripts 6. The missed bug depends on the last commit alone, so one node
now gets 1 to 10 held rounds.
