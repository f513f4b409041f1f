# One failure on the baseline made an added bug `introduced: false`

- **Found by:** a review of the journal
- **Symptom:** A build that raised a lost update from 20% to 100% of the conflicts exited 0 with `--fail-on introduced`.
- **Cause:** `BuildComparison` stopped at the first anomaly of any type on the baseline.
- **Fix:** `RateComparison` replays both builds 8 to 128 times. `false` needs the same type of failure and a z-score below 3.1;
  `true` needs a z-score of 5 over all failures of the baseline. Anything else is `null`, as is a difference in a case whose rate
  depends on speed. A failure of only the serial run no longer gives `null`. Cost: 8 replays on the baseline instead of 1 for a
  reliable old case, and up to 128 on each build for a flaky one.
- **No fix is possible** for two remainders, since isofarm sees only replies:
  - A build that moves an old bug's trigger gives the same replies as one that fixes that bug and adds another of the same cause. The
    second must exit 1, and in both a schedule fails that passed on the baseline. So both are `introduced`.
  - If every failing schedule of an added bug fails alike and as often on the baseline, the build gives the same failures as one
    without that bug, which must exit 0. Where a sighting does differ, triage looks for it (bug-unexamined-regression.md).
- **Test:** `BuildComparisonTest`
