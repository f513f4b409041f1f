# A short sandboxed finding does not replay under its own seed (open)

- **Found by** three nights on 400 cores with the yardstick's C++ engine: six findings of 9 to 30 operations, from four of about 20,000 runs.
- **Symptom.** Each is a stale read or a dirty write, and ends as `not-reproduced` after about 150 fresh replays. One was also replayed elsewhere, without a hit, but that machine may have another C library.
- **What they share.** All came from runs with scenarios. The three that were read have no preemption, a sleep of 10 s, and a `seed` step with yield points in the C library.
- **Cause.** Unknown. The engine's races give such anomalies. Only 20 to 36% of all sandboxed findings have yield points, so the guess is that the run itself learned one: the watchdog then interrupts a thread
  at a moment of real time, which no replay repeats. Such a finding could take the [conversion](background-conversion.md) of native ones. Nothing yet rules out a fault of the sandbox.
- **Test.** None, since the divergence has not been reproduced.
