# A sandboxed case was called 1-minimal because its removals were aborted by chance

- **Found by:** `check-record --replay` of the 1,000-worker drill. Two of 128 cases, both sandboxed and without a fault, had removals that fail without the stand-in's `--drift`.
  Shrinking them again gave 7 operations instead of 9 and 11.
- **Cause:** the removal check counted every miss in the sandbox, on the assumption that no statement fails by chance there. A target's own random aborts are still random
  across seeds. That explains the two cases, but their removals' replays were not kept.
- **Fix:** without a fault, a removal's miss with a new error does not count, as natively.
- **Test:** `SeededShrinkTest.chanceAbortsOfARemovalDoNotMakeItNeeded` failed for six of eight builds before.
- **With a fault,** the errors differ between seeds and may never repeat, so that rule could leave a case without a claim. Three such misses now count as one.
  `chanceAbortsOfARemovalDoNotMakeItNeededBesideAFault` failed for all eight builds before.
- **Titles** (`fault-timing-steps`): the reduction now replaces an uncited transaction that commits no write by a sleep. On `replicated` with `--drift 30`, one of six titles named an
  aborted transaction that its case lacked, apparently the chance abort of the last reader. An abort after the whole symptom, in a transaction without a write, is now no condition, and that title is right.
- **Cost:** nine findings of that campaign were shrunk once by each version, with all three changes: 671 replays before and 659 after, and cases of equal sizes.

## The same abort under every seed of a start

- **Found by:** the next drill. One of 190 cases had six removals that still fail.
- **Cause:** the other seeds of a removal shared the stored seed's start, so that they could use its snapshot. A target that seeds its generator at its start then aborts the same
  statement under all of them, and a repeated error counts as a consequence of the removal. With that case on 64 starts, four had an abort, each the same under three seeds, and on two of them it hid the failure only after a removal.
  The drill's own replays were not kept.
- **Fix:** disturbed misses on the stored start are one observation, and further replays of that removal use other starts. Removals without a new error cost what they did.
- **Test:** `SeededShrinkTest.abortThatOnlyOneStartRepeatsDoesNotMakeARemovalNeeded` failed with and without a fault.
