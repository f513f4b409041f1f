# Lifetime limits and raced statements

## Lifetime limits

A slow target that aborts old transactions can abort nearly everything when many sessions are held open. The run
infers the limit from replies, in steps, so that it stays deterministic.

The stand-in ran with `--statement-delay 5ms --transaction-lifetime 150ms`, a limit of under 30 steps, on four bugs,
2 seeds of 7,000 statements each. A patched build switched the inference off.

| | commit rate, off | commit rate, on |
| --- | ---: | ---: |
| portfolio | 0.54 | 0.78 |
| uniform, all sessions busy | 0.15 | 0.71 |

Statements per sighting under the portfolio went from 402 to 216 for `lost-update`, 413 to 292 for `write-skew` and
1,021 to 850 for `last-commit-only`, but from 2,042 to 7,000 for `read-only-uncertified`. Those are a handful of
sightings, but the inferred limit is a bucket below the real one and leaves little room for three transactions.

Replicas that all abort at a high age can look like a limit. On engines without one, a false limit was in force for
3% of the transactions in the first 6,000 statements, and 0.2% in the first 60,000.

## Raced statements

[races.md](races.md) replaced this mechanism. `race_share` was 0 by default, because a seed then no longer fixes the run. With every run raced, the mutants
need 1,741 statements per sighting against 1,464, and the development bugs 1,289 against 1,312.
No bug in the yardstick needs
a race inside a statement that has no pause point, so the gain is unmeasured.
