# Tuning the search on mutants

## Problem

The stand-in has 26 development bugs, 12 of them deep. The geometric mean of their medians over 10 seeds has a
standard error of about 13%, more than most changes gain, and anything tuned on 12 bugs fits those 12. A campaign
also needs a server process, at about 15,000 statements a second on a shared core.

## Decision

`benchmarks/run search --set mutants` crosses 10 wrong decisions in 5 protocols with about 100 triggers, the
conditions that an implementation might branch on. Some 830 of the products can be expressed. They run in process,
about ten times faster, and one pass has a standard error near 4%. The stand-in and PostgreSQL 12.3 checked each step.
The mutants were written by the author of the generator, so they show that a listed condition is reached, not that
the list is complete. The reserved bugs were run once, after the last change to the generator.

The first result was sobering. The portfolio was no better than uniform scheduling on the same workload: 2,790
against 2,770 statements per sighting. It missed fewer mutants (20 against 111 of 751), but was over 3 times worse on
174, mostly those that need many open transactions or an old snapshot.

| generator | statements to the first proof | 90th percentile | missed at 60,000 |
| --- | ---: | ---: | ---: |
| `756c94f`, uniform scheduling | 3,838 | missed | 147 |
| `756c94f`, portfolio | 2,731 | missed | 55 |
| parked rounds, replicas, aimed bystanders, one-sided padding | 1,960 | 34,976 | 14 |
| hot keys, focused and more frequent large rounds | 1,330 | 14,580 | 0 |
| dense rounds, pause probes | 1,314 | 14,634 | 3 |

Each is the geometric mean over about 817 mutants of the median of 3 seeds; a miss counts as twice the limit.

## Wrong guesses

- Tuning the weights looked like the main work. A profile credited every sighting and step to its round's levels.
  Nearly every common level yielded 0.85 to 1.15 times the average, so no reweighting could gain much. All large
  gains came from new structure. This was itself wrong; see [search-stars-and-density.md](search-stars-and-density.md).
- All bugs first shared the same campaign seeds, so one lucky run moved the whole mean. The seed now includes the
  bug's name.
- Mutants did not predict PostgreSQL 12.3, where Jepsen-style load was 6 times better than the portfolio; see
  [search-rounds.md](search-rounds.md).
