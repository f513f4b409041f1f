# Stars, and how often cheap features are drawn

## Problem

The default needed 4.4 times fewer statements than Jepsen-style load on deep bugs, against a goal of 10, and 11 times
more on PostgreSQL 12.3. A mutant with no trigger cost 82 statements and the average mutant 1,251, so the cost lay in
reaching the trigger. A high byte in a key cost 1,500, a 1 KB value 1,700 and a locking read 1,100, although none of
them adds a statement.

Figures are geometric means of the statements to the first proof over all campaigns, with a miss at 30,000 counted as
60,000. Standard errors are about 2% on the mutants and 3 to 5% on the other sets.

| set | content | used for |
| --- | --- | --- |
| mutants | the 840 of `--set mutants` that were ever found | tuning |
| pairs | 673 mutants that need two random triggers at once | tuning |
| development | 23 stand-in bugs, without the coin tosses and `pair-rare` | tuning |
| third party | 168 mutants from 24 new triggers, mostly about a third transaction | written after the main tuning, to check it and to choose the share of random rounds |

Pairs and third-party mutants, and the switches for the dropped variants, were in a temporary harness that is not in
the repository.

## Steps

| generator | mutants | pairs | development | third party | PostgreSQL 12.3 |
| --- | ---: | ---: | ---: | ---: | ---: |
| before | 1,251 | 3,334 | 564 | 468 | 17,700 |
| every cycle round a star | 1,129 | 3,306 | 471 | | 13,300 |
| new weights, combined spellings, a new first key, more upserts | 945 | 2,446 | 438 | | 4,600 |
| no dense first round; unrelated bystanders and filler accesses | 799 | 2,386 | | 333 | 6,300 |
| more random rounds and single cycles again, for breadth | 838 | | | 371 | |

The last two rows include stratified draws, which were then dropped. PostgreSQL has 15 to 24 campaigns a row, so its
error is about 30%.

Each change switched off alone, in the final generator:

| variant | mutants |
| --- | ---: |
| default | 847 |
| no stars | 955 |
| no long prefix and no high first byte | 880 |
| no new first key, and the former key reuse | 891 |
| the former weights of scans, locking reads, maintenance, deletes, repeats and value sizes | 909 |

Putting a register with a row first in rounds with deletes gains 13 to 30% on the delete triggers, and nothing overall.
The extra share of the native upsert was not measured alone.

In the final measurement the deep bugs went from 1,547 to 1,282 statements, and the deep reserved ones from 4,574 to
4,135, which is within the noise of 10 seeds. The gain thus carries over only in part: all reserved bugs gained 1.3
times, and the mutants 1.5. `group-grant-overrun` regressed, from 88 to 644 there and from about 150 to 250 over more
seeds.

## Stars

One cycle tests one kind of decision, so an expensive condition was wasted on most bugs. A star runs up to five cycles
through one first committer. The guess was a gain of 2; alone it was 1.1, and with nothing but cycle rounds 1.03. A
small star costs as much as the cycles that it replaces, and a long transaction that is itself the victim is still
tested once. Stars pay where the condition is costly or lies between two commits: `read-only-uncertified` fell from
951 to 279 and `gc-ignores-readers` from 1,396 to 816.

They also lost two things. `pair-common` rose from 273 to 459, because a leaf's contended write was always its first;
leaves now get filler accesses. `promotion-drops-last-key` rose from 6,800 to 12,000 and then 21,000. Rounds with
replicas are single cycles again, and a large round now drops locking reads, deletes, wide scans and long-lived
transactions, which by itself took that bug from 12,066 to 6,353 and left the mutants unchanged.

## Weights

[The earlier conclusion](search-yardstick.md) that reweighting cannot gain much was wrong. A feature that 2% of the
bugs need shows a lift near 1.1 however badly it is starved, but there are 40 such features.

Every random draw of the generator was logged by call site and round. The gradient of a bug's log sighting rate is
then the draw's mean in the rounds with a sighting, minus its mean over all steps. Thirteen gradient steps on the
mutants, pairs, development bugs and PostgreSQL took the mutants and pairs from 2,082 to 1,126 statements per sighting,
and the others from 869 to 518.

That optimum was not adopted. It has 99% cycle rounds, 98% stars, no dense rounds, scans in 95% of the rounds and
almost no bursts, because the mutants are decisions between two transactions, the gradient ignores what one round
does for another, and a bug with no sighting has no vote. The weights moved part of the way, and every level stays.

## The first round

The dense first round cost every other bug 110 statements, and through key reuse it passed its plain lists on to the
next rounds. With a limit of 2,000 statements, on 20 development bugs:

| dense round | mutants | development | `group-grant-overrun` |
| --- | ---: | ---: | ---: |
| first, 24 transactions | 764 | 289 | 181 |
| first, 10 transactions | 727 | 240 | 226 |
| third | 705 | 244 | 353 |
| only when drawn | 666 | 220 | 587 |

It now runs once two statements have blocked. That gives 253 on `group-grant-overrun` against 550, and costs a target
that never blocks nothing.

## Tried and dropped

| change | result |
| --- | --- |
| a Kronecker sequence for each parameter instead of independent draws | mutants 934 against 945 and 838 against 889, pairs 2,368 against 2,446, third party 371 against 361. About 3%, and two parameters with close strides stay correlated for hundreds of rounds |
| Latin hypercube blocks of 8 or 32 rounds | 844 and 843 against 854. A round with the right level still shows the bug only sometimes, so even spacing hardly shortens the wait |
| dense rounds in proportion to blocked statements | 700 and 705 against 696 |
| 15% dense rounds; 40% random rounds | third party 358 and 362 against 333 |
| nearly twice the padding | 765 against 799, but 12% more statements per transaction |
| padding both the center and a leaf in 0%, 30% or 70% of the stars | 858, 838 and 811, at 5.75, 5.88 and 6.01 statements per transaction; 30% stays |
| more replicas; more bursts | 844 each, against 799 |
| more or fewer parked rounds; more hot keys; longer epochs; faster admission of sizes | within 3% |

Short first runs were not tried. They would help only `process-coin-toss`, and cost a slow target its start time again.
Small integers as keys were not tried either: they would only copy the luck of Jepsen-style load on
`last-shard-unchecked`.

## Cost

Old and new ran at once on four loaded cores each, 4 campaigns each. The share of stars padded on both sides was
still 50%.

| target | seconds, old | new | transactions per statement, old | new |
| --- | ---: | ---: | ---: | ---: |
| `serializable`, 150,000 statements | 18.6 | 18.8 | 0.166 | 0.159 |
| `locking`, 150,000 | 24.3 | 23.7 | 0.181 | 0.172 |
| PostgreSQL 12.3, 25,000 | 19.9 | 19.7 | 0.207 | 0.183 |

A blocking target with no features sustained 3,384 statements a second with the old generator and 3,804 with the new,
against 13,477 and 13,633 with `waits`, at a load average near 70. Its first 40,000 statements ran at 1,600 and 3,700 a
second. The 510 that the search's page gave was not reproduced.
