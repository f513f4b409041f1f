# Labels and 1-minimality from one sequential test

## The problem

Outside checks found that 124 of 865 published cases still violated the model after one removal, because only the case's own
anomaly type counted. The packed check of [shrinker-minimality.md](shrinker-minimality.md) accepted a reducible case in 49 of
200 trials when the removal failed half the time and needed its exact key, and stated an error of 10^-6. Seven different
repeat-and-count rules decided labels, absence and candidates.

## Minimality

With failures of any type, enumerating replies decides nothing: any read can return garbage. So the 4-operation case, which
had needed no replay of a removal, now has six removals to replay.

| option | starts for that case, with 21 for its label | verdict |
| --- | --- | --- |
| 20 fresh replays of each removal (floor 0.5, error 10^-6) | 141 | rejected by this count |
| packs on key prefixes | about 41 | the defect above |
| packs with `RESET` between schedules | about 27 | not built: it needs a new kind of replay job, a second mechanism for targets without `RESET`, and trust in `RESET` |
| 2 fresh replays of each removal (floor 0.97, error 0.001), after a search that claims nothing | 33 | kept |

The stated bound is weaker than the former one, and true. The search adds 7 replays of each removal on a reused process, and
up to 10 fresh ones for a removal that keeps the proof's operations. `ClaimsTest` repeats the 200 trials and allows at most 2
reducible cases. A removal of a cited operation that fails half the time, and only with exact keys on a target without `RESET`,
is still missed one time in four.

Wrong guesses:

- *A stabilized schedule with a higher rate is better.* At 30% drift, chance once raised the rate of a schedule with a useless
  maintenance step, which was then published. A step is now added only if the result earns a label.
- *Two equal disturbances are no chance.* At 30% drift, two chance aborts at one step were common enough to keep a needless
  step. A disturbance now also has to make up a third of all disturbances.
- *A step that stabilizes a case is tested like any other.* A timer fires at the right moment by chance, so the step would always
  be removable. It is tested for a high rate instead, which the stated floor still covers.

## Labels

Wald's test of 0.8 against 0.95 replaces "20 of 20, or else 36 of 40". Computed probabilities of passing:

| true rate | 0.80 | 0.85 | 0.90 | 0.94 | 0.96 |
| --- | --- | --- | --- | --- | --- |
| former rule | 0.08 | 0.27 | 0.63 | 0.91 | 0.98 |
| sequential test | 0.05 | 0.22 | 0.63 | 0.94 | 0.99 |
| its mean number of runs | 41 | 47 | 46 | 37 | 30 |

The first limit was 100 runs. Cases near 0.9 used all of them, so it is 60.

## What it costs

A plain case takes 33 starts where it took 21, and a case with a third transaction about 50 where it took 41. With one bug on
and starts of 1 s on 2 cores, the first case therefore comes no sooner than before: after 18 to 23 s, against 20 to 22 s. The
gain is that a duplicate costs no start. With statements of 100 ms, one shrink takes 149 s where it took 51 s, because the
search for failing removals and two classifications add statements.

## Absence

A repeated trace used to be the evidence, and a build that answers `-UNKNOWN` every time repeats its trace very well. Absence
now needs settled statements and a serial run. The first version wanted all transactions to commit in one serial run, which
failed correct builds that abort half of their commits at random; each transaction now has to commit in some run.

## Time to a campaign's first case, against f2a0127

`isofarm run` on 2 cores, on the stand-in with `lost-update` and `--start-delay`. The figures are seconds from the command's
start to the first case file, in three alternating runs of each version. The goal of a quarter is missed.

| start delay | `f2a0127` | now |
| --- | --- | --- |
| none | 21, 20, 22 | 13, 14, 16 |
| 1 s | 33, 30, 33 | 25, 27, 23 |
| 4 s | 67, 69, 71 | 37, 48, 45 |
