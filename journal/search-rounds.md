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
