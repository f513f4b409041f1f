# What a round is made of

Figures are geometric means of statements per sighting unless they say otherwise: 6 sightings on each of 813
[mutants](search-yardstick.md), limit 30,000, and 30 sightings on each development bug. Differences under 5% on the
mutants, or 10% on the stand-in, are noise. Each row switches one thing off.

| variant | mutants | missed | development | where it shows |
| --- | ---: | ---: | ---: | --- |
| default | 1,402 | 34 | 1,072 | |
| no parked rounds | 1,644 | 61 | 1,186 | `timestamp-wraparound` 13,333 against 4,524 |
| large rounds not reduced to a simple cycle | 1,552 | 42 | 1,152 | `promotion-drops-last-key` 40,000 against 11,666 |
| no hot keys | 1,513 | 40 | 1,168 | |
| random bystanders only | 1,466 | 53 | 1,204 | `newest-writer-only` 4,722 against 2,105 |
| no replicas | 1,431 | 32 | 1,042 | `promotion-drops-last-key` 25,000 against 11,666 |
| no dense rounds after the first | 1,394 | 26 | 1,122 | `group-grant-overrun` 1,644 against 764 |
| no late reads | 1,329 | 36 | 1,138 | PostgreSQL 12.3, below |

In a separate run, letting short cycles run serially gave 1,457 against 1,340 on the mutants and 1,220 against 1,027
on the stand-in. The edges were ordered in random sequence, so in a third of two-transaction cycles, by calculation, one
transaction committed before the other began, which tests almost nothing.

## Filler against useful work

Old snapshots and full transaction tables were first made with filler: idle transactions and bursts of commits. A
snapshot 100 commits old cost 300 statements for one test. Parking a round while later rounds run gives the same
state for nothing. First proofs of the trigger "snapshot older than 100 commits" fell from 96,000 statements to 8,200,
and "more than 7 open" from 2,754 to 223. The cost: "no third transaction open" rose from 135 to 500, which is why 45%
of epochs park nothing. Hot keys do the same for version chains: "more than 64 versions" fell from 71,000 to 10,200.

Long transactions cannot be had for nothing. They got about three times their former share, and remain the most
expensive mutants, at 20,000 to 30,000 statements for more than 100 operations.

## The first round

Jepsen-style load proved the two lock queue bugs in about 100 statements, and the portfolio in 2,847 and 567. With a
dense first round they take 106 and 86. Dense rounds are neutral per statement over a long run, so they stay at 8%.
Both were [changed later](search-stars-and-density.md#the-first-round).

## Kept although the mean did not move

Replicas gain nothing on average; they were expected to, since each extra decision costs 4 statements instead of 16.
A bug that depends on the shared transaction strikes all replicas or none. They stay for bugs at one position of a
large set. Late reads stay for PostgreSQL.

## PostgreSQL 12.3

Its bug needs two inserts, a read after the other's commit, and a third transaction that updates the new row in
between. The portfolio's median was 39,000 statements with 4 of 10 misses at 50,000, against 6,270 for Jepsen-style
load. Multiplying out the generator's probabilities showed two general gaps. A late read was feasible only when
another draw had put that read last, and a bystander seldom touched the first committer's key. Fixing both, and
using absent keys more, gave 24,000. In a profile of about 50 sightings, rounds with late reads yielded 1.8 times the
average, and rounds with a long-lived transaction 0.1 times: probably its predicate locks abort the cycle for another
reason. The final generator needs 18,209, and Jepsen-style load took 1,727 in that run. That load only upserts, while
the portfolio also updates and then inserts. Restricted to upserts it needs 4,547. Both forms stay, since another bug
may need the other.

## Strategies

Each strategy alone, with the final generator and 846 mutants:

| strategy | mutants | missed | development |
| --- | ---: | ---: | ---: |
| `portfolio` | 1,464 | 47 | 1,312 |
| `portfolio`, no preference for consecutive rw edges | 1,612 | 53 | 1,465 |
| `cycle` | 1,301 | 33 | 1,225 |
| `pos` | 2,407 | 156 | 1,789 |
| `uniform-round` | 2,446 | 152 | 1,727 |
| `surw` | 2,492 | 129 | 1,822 |
| `demotion` | 2,568 | 142 | 2,208 |
| `pct-round` | 3,431 | 165 | 2,573 |

The workload matters and the scheduler hardly does: no priority strategy beats a random walk within a round, and PCT
is the worst. Cycles alone beat the portfolio by 7 to 11%. The mix stays because they are 2.7 times worse on
`group-grant-overrun` and 4.5 times on `unlock-before-undo`, and an unknown bug may be of that kind.

## Tried and dropped

More cycles and more replicas together (`strategy=86:5:1:4:4:0`, `fan-out=400:220:250:100:22:8`): 1,342 against 1,340
on the mutants, and 1,194 against 1,027 on the stand-in.

Wide scans, padded write sets, colliding keys and the gradual admission of sizes were added for reach and were not
measured alone.

## The generator's settings in format 2, and what each is for

A run is a sequence of rounds of about 50 statements. A round has its own seed and settings, may preload its keys, and runs
a few transactions under one strategy. `strategy` in the campaign file selects one for all rounds.

| `strategy` | what it does | weight in `portfolio` |
| --- | --- | ---: |
| `cycle` | generates transactions and their order from dependency cycles that the model forbids | 84 |
| `demotion` | one priority per transaction, with demotions of exponential length | 5 |
| `pos` | partial order sampling: a statement's priority is redrawn when a conflicting one runs | 5 |
| `surw` | every order of the transactions' starts and ends is equally likely | 5 |
| `pct-round` | PCT within a round, with varied depth | 1 |
| `uniform-round` | a random walk within a round | dense rounds only |

Four more values keep all sessions busy instead of using rounds. They are the benchmark's baselines.

| `strategy` | workload | scheduling |
| --- | --- | --- |
| `uniform` | swarm | random walk |
| `pct` | swarm | PCT over the whole run |
| `free` | swarm | none; a seed does not fix the run |
| `jepsen` | list-append, 1 to 4 operations | none; a seed does not fix the run |

#### Cycle rounds

Each edge of the cycle asks for the statement order that would produce it. The target must then block, abort or
hide a version, and a wrong decision completes the cycle.

About two thirds of the cycle rounds are stars: several cycles that share their first committer, the center. Whatever
the round sets up around that commit, such as an old snapshot or an overwritten version, then tests several decisions.
The other rounds have one cycle of 2 to 6 transactions with random edges.

| leaf of a star | tests |
| --- | --- |
| lost update | the check for a concurrent write |
| read skew | that a read ignores an uncommitted version, and then a newer one |
| fractured read | that a later transaction sees all writes of the center |
| write skew | the check of the read set, if the model forbids this cycle |
| read-only anomaly | the same, when a later reader closes the cycle |

| addition | reaches |
| --- | --- |
| bystanders, mostly one access to a key of the first committer, right after its commit | a third transaction that overwrites or discards the record of a conflict |
| a late read, after the writer's commit | conflicts that the reader has to detect |
| up to 33 replicas of a single cycle's last transaction, each on its own key | every position in a large read set or write set |
| up to 1,100 padding operations, usually on one side of the contended keys in both operation order and key order | lock escalation, spilled write sets, summarized read sets |

Sizes are admitted gradually within a run, so a bug first shows in a small round. A large round is usually reduced
to the shortest cycles, so that nothing unrelated aborts it.

#### Dense rounds

4% of the rounds run 10 or 24 short transactions on 2 to 4 keys, and half of those use no optional feature but
appends. They form lock queues and deadlocks. On a target that blocks, the first one follows as soon as two statements
have waited.

#### Epochs

An epoch of up to 6,000 steps builds state from useful rounds instead of filler.

| epoch | share | reaches |
| --- | ---: | --- |
| rounds are parked with open transactions while later ones run | 55% | old snapshots, many open transactions, bounded records of recent commits |
| rounds share their keys | 15% | long version chains |
| neither | 30% | cleanup that runs only with no old transaction open |

#### Build-ups

Engines change algorithm when a structure splits, merges or overflows. About a tenth of the statements go to *build-ups*,
whose sizes are log-uniform up to 40,000; a shorter run has a lower limit. Several rounds are parked with open
transactions during one, and up to 100 rounds then run on its rows or versions. Each has a key range of its own.

| build-up | reaches |
| --- | --- |
| rows, in scattered, ascending or descending order | page splits, flushes, long scans |
| rows, of which most or all are then deleted | merges, tombstones |
| versions of one key | long version chains |
| commits | bounded records of commits, wrapping counters |
| operations in one transaction of a cycle | full lock tables |
| a sleep of up to 2.5 s | timers |

On a target with deletes, a quarter of the runs begin with up to 5,000 steps in which every key is deleted after each round
or two, so that dozens of rounds start on an empty store.

Each round omits or emphasizes features at random, since a feature that one bug needs often masks another.
`Parameter.java` lists the levels and weights. Features that the target lacks, or that `disabled_features` names,
are never drawn.

| group | parameters |
| --- | --- |
| transactions | count, concurrency, length, read-only, empty, blind writes, repeated accesses, rollbacks, idle and long-lived ones, bursts of commits, session reuse |
| disconnects | in a transaction, at a pause point, or after the reply to `COMMIT`; in a racing run also before that reply |
| keys | count, skew, absent or preloaded, new or recent or cold, a new key among recent ones, lists or registers, extra rows |
| spelling | scattered, long common suffix, letter case, nested, bytes above 0x7f, colliding hashes; combined with a long common prefix or a high first byte |
| values | up to 33 KB; on keys of their own round also empty, unchanged, restored or equal values, and appends mixed with puts and deletes |
| optional features | deletes, narrow and wide scans, locking reads, maintenance tasks, pause points |
| SQL statement forms | one for all writes of a round, most often the native upsert, or a mix |

### Making wrong decisions provable

- A write to a register that has a version usually follows a read of it, which fixes the version order.
- A final read follows a round's writes, unless the next round takes over the keys. It samples large write sets too.
- While a statement is paused, a new transaction reads the keys that it writes, and then reads again or writes.
- If the model has session or real-time order, a reader of a committer's keys begins right after its reply, on the same
  session or on another.
- Maintenance tasks mostly run just after one transaction has ended and while another is open.

### Uses of fingerprints

| use | rule |
| --- | --- |
| order of work | Sightings that lack a feature which nearly all findings of a known group have are reduced first, then those with rare features. |
| avoidance | If nearly all findings of a group came from rounds with one setting, such as deletes or long keys, 60% of the runs omit it. A fifth of all runs keep the default settings. |

### Lifetime limits

If nearly every transaction above some age aborts, the run keeps later ones below that age: it opens fewer at once
and parks rounds only briefly. Age is counted in steps. A tenth of the rounds ignore the limit, which corrects a
wrong inference.
