# The cost of 1-minimality

This check has been replaced; see [shrinker-claims.md](shrinker-claims.md).

## The problem

A floor of 50% and an error of one in a million take 20 replays of each removal. On fresh instances, cases of 6 to 10
operations took 61 to 361 process starts, most of them above 220, against 21 for the label and the checkpoint.

## Options

| option | starts | verdict |
| --- | --- | --- |
| 20 fresh replays of each removal | 21 + 20 for each removal | the fallback |
| enumerate all replies with the checker | 21 for a 4-operation case | kept; it predates these measurements, and decides few removals of larger cases |
| repeat on one reused process | 21 + 1 for each removal | rejected without a run: a coin tossed once per process makes the repeats dependent, and the stated error false |
| several removals in turn on each new process, on key prefixes, with the case as a control | median 41 over 200 shrinks at 3% drift | kept |

A pack keeps 20 different processes for each removal, needs no `RESET`, and is an ordinary schedule, so it spreads over
workers unchanged. Its assumption is that a removal which gives the same trace first on a fresh instance and later under a
prefix, while the case still fails under a prefix, has the same chance to fail in both. `ShrinkerTest` checks that a
removal that fails in half of the processes is found with each of 20 seeds.

## The floor

The floor used to drop after any miss in the case's series, so one timer abort raised a 259-operation case from 3 to 20
replays for each of 516 removals. Only a removal's most frequent trace is evidence, so only misses that repeat one trace
lower the floor now. Cases above 128 operations use 2 replays instead of 3.

At 10% drift, 1 of 199 cases failed the audit. It needed an abort by a timer (1 of 20 runs), and its variant with
`ROLLBACK` had been discarded for missing the series too. The variant that fails more often is now chosen. Two of 100
cases at 30% drift, from before that change, had the same cause. Afterwards one of those two seeds passed the audit, and
the other did not finish within 110 s on one core; noise is unseeded, so this is weak evidence.

## Not built

Retrying a transaction that the target aborted at random. Short cases do not need it, since diverged replays are replaced.
A case of 780 statements at 3% drift has about two such aborts in each replay, so its removals seldom repeat a trace; by
that estimate it stays pending.

## Cycles that the checker renames

A reduction keeps the finding's proof valid, but in the reduced history the checker may report a simpler cycle in its place.
Such a finding stayed pending: 4 of 67 finished shrinks in one snapshot campaign. The shrink now restarts from the checker's
anomaly, before the label's series, and triage does the same. The coordinator therefore accepts any verified type for a
finding's schedules. Renaming at upload was rejected, because the full history often does have the original type.
