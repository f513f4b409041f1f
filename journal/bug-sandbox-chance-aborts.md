# A sandboxed case was called 1-minimal because its removals were aborted by chance

- **Found by:** `check-record --replay` of the 1,000-worker drill. Two of 128 cases, both sandboxed and without a fault, had removals that fail without the stand-in's `--drift`.
  Shrinking them again gave 7 operations instead of 9 and 11.
- **Cause:** the removal check counted every miss in the sandbox, on the assumption that no statement fails by chance there. A target's own random aborts are still random
  across seeds. That explains the two cases, but their removals' replays were not kept.
- **Fix:** without a fault, a removal's miss with a new error does not count, as natively.
- **Test:** `SeededShrinkTest.chanceAbortsOfARemovalDoNotMakeItNeeded` failed for six of eight builds before.
- **Left:** with a fault, nearly every replay has new errors, so each miss still counts.
