# Evidence of absence

## Problem

Outside checks of 2ad86e63 got `fixed`, `absent` or `good` from builds that still had the bug. Absence then meant 20 runs of the
stored schedule in which each statement was answered, and a passing serial run.

## Rules

Each input was run end to end after the change.

| Build | Why it passed | Rule | Now |
|---|---|---|---|
| lacks pause points | the commit was answered | a run counts only if it executed the trigger | `bisect` gives 125, and the night 3 |
| truncates scans at 128 rows instead of 100 | the case has exactly 101 | four times the units that the proof does not cite | 1 |
| has another primary | the case kills node 1 | rotations and reflections of the nodes | 1 |
| loses everything, tested with a lost delete | every expected read was nil | the serial run writes a marker first, and reads it after the faults | 1 |
| loses 1% of updates, tested with its own pending finding | a finding was assumed to fail in half of its runs | no absence without a measured hit rate | 1 in 2, 125 in 8 of 10 tries |

A sixth input left its decisive commit unknown in 14 of 20 runs, and an unknown commit during a fault always counted. I could not
simply stop counting those, since the fix of a lost commit is often that the commit now waits. They count only if no run at all
settles the statement. This rule has an in-process test only.

## The number of runs

The floor was three quarters of the measured rate, clamped to at least 5%. The clamp was the error: it called anything rarer absent.
The floor is now the lower end of Wilson's interval, and a rate that needs over 300 runs is *undecidable*. The multiplier for random
aborts, which was the number of serial attempts, became the measured probability that the cited transactions commit.

| Hits in 20 runs | Runs before | Runs now |
|---|---|---|
| 20 | 20 | 20 |
| 9 | 34 | 33 |
| 2 | 178 | 262 |
| 1 | 270 | undecidable |
| not measured | 20 | a control runs until 3 hits or 20 runs |

## Variants that meet other bugs

| Option | Result |
|---|---|
| Multiply every operation of a case | Rejected: a four-operation case would become a large transaction and reach other bugs. Such a case has no uncited unit, and so now no such variant. |
| Count any failure of the original finding | Rejected: a long history shows every other bug of the build. It must fail on its own proof's transactions. |
| Tell the bugs apart by replaying the variant on the control | Rejected: an older bug and an incomplete fix both fail there. |
| Reduce and classify the variant's failure, and compare cause keys | Chosen for neighbors and the original. A failure with another cause is still reported, so a wrong classification does not pass a night. |

`replay` omits neighbors, because it has no cause to compare and is used to ask about one schedule.

On the stand-in with seven bugs, a 30 s campaign left 10 cases and 3 pending findings. All 13 were `fixed` on the correct build, in 32 s
on 3 cores. With four of the bugs fixed, all 7 groups got the right verdict. Two three-node cases were `good` on the correct build in 55
and 73 s. One run each.

## Lapses

What replay cannot decide is left to fuzzing: a group lapses when three sightings were expected since its last finding. Sightings are
counted for the group. For each finding, the many one-off fingerprint keys of a common bug would hold a fixed build at exit code 3 for
three nights. For each anomaly type, a common bug would let an unrelated rare one lapse at once. Sightings cluster within runs, so the
real error is above the nominal 5%, and a rare bug in a common bug's provisional group lapses too early.

## What went wrong

- A fixed pending finding would have become undecidable on the next night, which has no control. The task now carries the rate that
  the first control measured.
- The coordinator called a pending finding absent as soon as one replay showed another anomaly. That is now undecidable too.
- The night test's first oracle accepted `undecidable` on the product's word. It now requires a verdict for every reliable case.
- Adding behaviors changed what the night test's two seeds drew. One then left 37 schedules of a build that drops half of its commits,
  of which two slots on a loaded machine retested 18 in 340 s. The default sequences are now written out. The cost itself remains: a
  flood of intermittent pending findings can outlast a small machine's drain, which gives exit code 3.
