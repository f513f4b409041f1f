# Reaching thresholds, repeated values, order and disconnects

No round had more than 1,100 operations, every value was unique, the store was empty once per run, and no client
disconnected or waited. The constraint was that existing bugs cost at most 1.5 times their earlier statements.

## Thresholds

| option | result |
| --- | --- |
| larger levels of the per-round size parameters | not built: 40,000 statements would serve one round, and every later wide scan would return the rows |
| equal statements for each doubling of the size | not built: the top doubling of one kind would occur once in 6 to 20 million statements |
| build-ups with log-uniform sizes, each in its own key space, paid for by the following rounds | chosen |

All 18 mutants with a threshold of 2,048 were proved, after 37,000 to 3.1 million statements (one campaign each). A lock
waiter in a parked round would cost a probe at every bulk statement, so parked rounds go first after 200 such steps.

## An empty store

Deleting every key makes each earlier nil read ambiguous, since the delete could explain it. The first design would
therefore have erased the proofs that it was meant to find. The prefix before each clearing is now checked by itself.
That is quadratic, which confines the phase to the first 5,000 steps. Emptying a large store later needs a check by segments.

The phase was first a fixed half of the runs. On a build with a crash that clearing triggers, 38 runs of a 45 s campaign
crashed, and no setting described the cause. It is now a swarm parameter, which avoidance can omit.

The extra prefix checks at first also reported later target failures, and threw on their step index. Campaigns still
published every bug; only 44% fewer statements and 21 failed seeds on a build with a crash revealed it.

## Values

Only the round's first key repeats values, so that proofs run through the others, and the round's keys are never reused.
32 of 42 value mutants were proved within 300,000 statements. Several of the others cannot show, such as a dropped write
of an equal value.

We expected equal values to be harmless on current SQL databases. They gave three reliable cases:

| target | case |
| --- | --- |
| MariaDB 10.11 with `innodb_snapshot_isolation`, and H2 2.5 at serializable | T1 updates a row to its current value and commits; a concurrent T2 then updates it and commits too |
| MySQL 9.6 at repeatable read | T1 takes a snapshot, T2 inserts a row, T1 upserts the same value and does not see the row |

Like a `DELETE` that matches no row, such an update acts as no write. Until histories record affected row counts, SQL
targets repeat values only at serializable. The yardstick's H2 engine stores a unique number in each row for the same reason.

## Order

A reader right after a commit's reply, in 35% of the rounds, lowered the geometric mean of 18 stale-snapshot mutants from
1,995 to 927 statements (5 campaigns each; the variant `portfolio/order-probes=1:0` is the control).

## Disconnects and sleeps

A target rolls back asynchronously after a disconnect, so we feared for determinism. With about 30 disconnects in a run,
two runs were identical on the three stand-in engines, SQLite, and the yardstick's H2 and JE. On PostgreSQL they differed
after 6,365 steps, in which of two waiters woke first, and not at a disconnect. A disconnect before the reply to `COMMIT`
is a race, so only racing runs have one.

A sleep is a kind of build-up: it shares that budget, several parked rounds span it, and it needs no clock.

On a small server that commits at a disconnect, a default campaign of one minute published a case of 3 operations. On one
that loses snapshots after 100 ms without a request, it published none in 915,000 statements: its findings did not
replay, presumably because unrecorded pauses of the client caused them. With every build-up a sleep, two of three runs
gave a confirmed case of 4 operations and a sleep. Longer or more frequent sleeps were not tried.

## Cost

Geometric means of the median statements to a proof, before and after: 515 and 468 on 26 development bugs of the stand-in
(21 campaigns each), and 985 and 1,067 on 876 mutants (3 each). Single triggers looked up to 2.5 times worse. Nine of the
worst were measured again with 15 new campaigns, and most of that was noise: `key-was-deleted` stayed at 1.6, and the next was 1.3.

## The last run of `reach`

The benchmark was deleted with the server of the in-process mutants; 2ad86e63 has both. At bba84f93 it ran one campaign on each of 24
mutants. All were sighted, and the times to a published case were:

| kind | mutants | seconds |
| --- | ---: | --- |
| values, client behavior, order (`--duration 15s`) | 15 | 6 to 16 |
| 2,048 commits; 128 open transactions | 2 | 25; 35 |
| idle timers of 100 (on 4 cores), 250 and 500 ms | 3 | 57, 80, 102 |
| 2,048 operations (3 cores, before 1134431d) | 1 | 36 |
| 512 to 2,048 rows | 3 | no case in 120 |

Every replay repeats a sleep.
