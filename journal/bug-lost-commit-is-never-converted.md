# A lost commit of a native race never got a case

- **Found** while measuring nights with a muted race. A collector of a small C++ server overwrote commits by chance. In two campaigns, its lost updates were converted, and its `lost-commit` findings ended as `not-reproduced` and held the drain until its timeout.
  Such a finding gives exit code 3 under any muting (muted-race-unreduced).
- **Cause.** The proof needs the `quiesce` step before its reader, and `ProofSlice` kept only the steps of transactions. Under a model without real-time order, no replay of the slice could have an anomaly.
- **Fix.** The slice of a lost or partial commit keeps that step.
- **Result.** `isofarm shrink` gave all four of those findings that I tried a case of 4 operations, in 27 to 64 s on two busy cores. Their campaigns had given up on each, after up to 387 replays in the last attempt.
- **Cost.** Each replay of such a slice has two more seconds of virtual time.
- **Test:** `ProofSliceTest`.
