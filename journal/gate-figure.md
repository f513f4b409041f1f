# How often an added bug fails the gate

## The question

Release 45ee47d3 marked an added bug `introduced` in 34 of 40 builds. The goal for the new gate was 38, with no failure of an unchanged build.

## Method

`yardstick draw nights --first-seed 7301 --seeds 5` on the eight engines of the earlier figure gave 40 pairs of builds, with seeds that nobody had used. Each changed build ran one campaign on 422b89be,
with `--baseline` for the build without the added bug, `--fail-on introduced`, 2 minutes of fuzzing and a drain of 100 s. A campaign was stopped at its first webhook call
for an introduced group, and the exit code was read from its report.

Only four cores were available, mostly for two campaigns at once, on a machine with a load average of 34 to 195 on 32 cores. The median campaign sent 690 statements a second.
The earlier figure had eight idle cores and a first night, so the two are not comparable.

## Result

34 builds failed, with the webhook call after a median of 110 s. Four gave exit code 3, and two gave 0. **The goal is missed.**

| added bug | exit code | cause | second run, with a drain of 4 or 5 minutes |
|---|---|---|---|
| `lsm-double-tombstone-crash` | 3 | The crash was down to 2 operations when the drain ended. | failed after 172 s |
| `je-Cursor-4515-always-1` | 3 | Reductions and comparisons were unfinished. | failed after 339 s |
| `abort-erases-stamp` | 3 | Triage replayed 11 of 6,621 sightings. I did not find out why; the second run replayed over 200. | failed after 194 s |
| `je-txn.Txn-1566-negate-0` | 3 | No `SCAN` read a committed write, and 84% of the transactions aborted, so the work floor refused the night. | not run |
| `locking-read-unmarked` | 0 | The old `write-skew` permits every cycle of two transactions. Triage replayed 93% of the sightings. A build with only the added bug failed against the same baseline after 77 s, through a longer cycle, so such schedules exist. | not run |
| `delete-counts-as-read-only` | 0 | The old build has `write-skew` and `read-only-uncertified`. A build with only the added bug also passed against it in 60 s. | not run |

The second runs are of a slightly later commit, and only of misses, so 37 of 40 is an upper estimate for the default drain of 30 minutes. No rule was changed for these misses, and no other seeds were run.

## Unchanged builds

Six builds with 3 to 7 bugs, of seed 7401, ran a night of 20 s with a drain of 1 s, were accepted, and ran again. Five gave 0. One gave 3, because that drain ended before a worker had
uploaded a sighting. None gave 1. That sample is far too small to show the rate of the [test of sightings](bug-unrecorded-input.md).

## Later

[triage-by-cost.md](triage-by-cost.md) has the cause of these misses, and the next measurement.
