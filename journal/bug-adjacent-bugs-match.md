# adjacent-bugs-match: A case without a position matched every bug of its schedule

- **Found by** reading [the first fix](bug-exchange-matches-second-bug.md) of the same-bug experiment, and shown on its simulated build.
- **Symptom.** A raced case, or a kill at a write or a sync, was `SAME_BUG` as the case of another bug that needs the same statements. Their groups merged, and a muting covered both.
- **Cause.** Such a case does not record where it failed, so it got every position at which its schedule fails, those of the other bug included.
- **Fix.** It gets those positions only if they form one range, in which it must then have failed.
  - A case without a point of its own has no window if the statement has several ranges. A held call first selects the ranges with a system call.
  - A fault at another call than a deletion or renaming is moved over the first 32 outputs of its sleep. If the kills that fail form several ranges, it gets no position.
- **Rejected.** Merging no such case at all. Of 80 stored cases with a counted fault, 16 are kills during a sync and 40 are power losses at a renaming, and `race-6` is mostly raced.
- **Result.** 26 model-labelled cases of five bugs of the native engine, from two nights, were brought into their normal form. 22 have a window or a kill position, among them all five of `disk-5` and
  four without a point of their own. Three have none, as before, and one fails without its overlaps. No pair of real bugs was planted for the other side, which only the tests show.
- **Cost.** 32 further replays, side by side, for the first comparison of such a fault. One bug with two distant ranges, or with two flushes in a sleep, keeps a second group. If it is muted, a new raced form of it gives exit code 3.
- **Left, as a limit.** Two windows that touch and need the same steps fail in exactly the replays in which one wider window would, so no experiment on one build can separate them. A build with one of them fixed does, and the retest then splits the group.
  A fault that fell in a statement before the sleep is still compared by the kills of that sleep.
- **Left, found by [a review of the tests](test-review.md).** If the deletion follows the first 32 outputs, its range is not seen, so the other bug's range counts as the only one and the two match.
  Refusing every sleep with more outputs would repair that, but split the groups of each engine with a long compaction. It was not built or measured.
- **Tests.** `CaseExchangeTest.racedCaseThatFailsInTwoWindowsHasTheBugOfNeither` and `killAtAWriteHasTheBugOfADeletionOnlyWithinItsWindow`. The latter replaces `killAfterAWriteIsNotTheBugOfAKillAfterADeletion`,
  whose build failed after a deletion but at no numbered output that is one. It checks both outcomes. `touchingWindowsThatNeedTheSameStepsAreTwoBugs` and `killAfterAWriteIsNotTheBugOfAKillAfterALateDeletion` are expected to fail.
