# A sandboxed case still failed after the deletion of a transaction, sleep or fault

- **Found by** `benchmarks/run check-record --replay`, on a night of 30 minutes on 400 cores with the yardstick's C++ engine.
- **Showed as** 9 of 501 published cases that failed in 10 of 10 replays after one removal (P5).
- **Cause.** Under one seed, each edit gives another execution. Most of these bugs fail under about half of the seeds, so a removal that passes three seeds by chance is common.
  The claim then rests on the case's own seed, and the check never ran the file that a user gets by deleting the steps:

  | cases | removed | how the checked schedule differed |
  | --- | --- | --- |
  | 6 | a transaction | it also lacked the `connect` step of the session that was left unused |
  | 2 | a sleep | it also lacked `connect` steps that were unused already |
  | 1 | a kill with its start | it kept the stored `delay` values, and the audit uses the default ones |

- **Fix.** Once all removals are rejected, `RemovalCheck` replays two more forms of each under the case's seed: only the unit's steps deleted, with the stored delays and with the default ones.
  One that fails is adopted like any other removal. A passed check also no longer covers an exact recording that has the same actions but other replies or delays.
- **Test.** `SeededShrinkTest.transactionIsRemovedIfOnlyItsConnectionIsNeeded`, `deletionsHaveTheStoredDelaysAndTheDefaultOnes`.

## Options

| option | result |
| --- | --- |
| Let the audit drop unused connections too | Rejected: a user who deletes the lines would still see the failure. |
| Keep unused connections in the existing trials | Rejected: cases would keep more unused steps, and the ninth case stays. |
| More seeds for each removal | Rejected: it lowers the share of such cases, but never runs the edited file. |
| Replay the deletions too (chosen) | All 7,568 removals that the audit makes from the night's 500 sandboxed cases are among the checked schedules. |

On those cases, the last check takes 1.5 more replays for each unit of a short case, which had at least 2, and 0.6 more for each unit of a long one, which had at least 1.
A long case skips a deletion that equals a removal of its first pass. The audit is unchanged.

Wrong guess: that the check varies the seed. Its first replay of each removal always had the case's seed.

## Not covered

- A removal that gives another crash, hang or error reply under the case's seed alone counts as incidental, and is not adopted. None of the 501 cases had one.
- The audit counts a removed sleep as a failing removal even if the replay restores it; see `bug-restored-sleep-is-never-minimal.md`.

## Cost

The additional replays above.
