# A moved threshold was `fixed`, and a lagging target never was

- **Found by:** a review of the journal
- **Symptom:** `bisect` said `good` after a threshold had moved from 4 to 64 rows. `replay` said `absent` where `retest` failed. A
  correct target whose reads lag, and `retest --yes` after a rebuild in place, stayed `inconclusive`.
- **Cause:** Absence tried only four times the counts, and `replay` no neighbors. The serial run required each commit to be
  visible at once. The stored command was taken for a control even if it was the tested one.
- **Fix:** `ThresholdSearch` multiplies keys, transactions, open transactions and sleeps up to the sizes of build-ups. `replay`
  includes neighbors. After a stale serial read, `LagProbe` must see the commit appear, and the serial runs then wait that long;
  repeating them without this evidence would let a build that drops some commits pass by chance. An equal target is no control.
  Cost: the absence of a case with uncited units takes up to about 40 s more for each kind of count, and one sleep of a tenth of
  `duration`, at most 66 s.
  With a scan, the new keys are also put between the cited ones, since a case can need the threshold to lie there.
  A first version exceeded `target.limits`, which gave a false hang; beyond a limit, the copies get transactions of their own.
  The first time bound let slow starts or one stall end the search silently. It now excludes starts, needs two slow replays, never
  applies below the sizes of the run that found the case, and is named in the reason. Exit code 3 at the bound was rejected: a slow
  target, whose search generates no such sizes either, could then never pass.
- **Test:** `AbsenceTest`, `LaggingBuildTest`, `ReplayEvidenceIT.storedCommandIsNoControlAfterARebuildInPlace`,
  `replayFailsIfOnlyANeighborHasTheAnomaly`
