# core-14: A campaign with `cores: 2` got no slot

- **Found by** an independent model tester of the coordinator and the worker.
- **Symptom.** Beside a campaign with one core, it ended without a seed.
- **Cause.** Slots become free one at a time, and each went to the campaign that fitted.
- **Fix.** A free slot stays idle for a campaign that is behind and needs more cores, and a campaign without any slot ends old runs one at a
  time. The idle slot is the cost.
- **Test.** `PlacementTest`.
