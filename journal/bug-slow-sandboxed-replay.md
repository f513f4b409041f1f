# slow-sandboxed-replay: one reduction held the drain for minutes

- **Found by:** a night on 400 cores ([time account](time-account.md)).
- **Showed as:** a sandboxed finding with 68 kills and 2.8 hours of sleeps, of which only the whole history failed. A replay took 20 s, and the reduction had not ended after 150 s.
- **Cause:** the reduction first shortened each long sleep with replays of its own, then removed one outage at a time, and used one slot. A finding of over 5,000 steps also stored no checkpoint,
  because only a later attempt may replay it.
- **Fix:** all long sleeps first get one limit, and outages go in halves, before any other removal. Idle slots run [the next candidates](speculative-replays.md). Every attempt at a sandboxed finding with faults stores checkpoints.
  The original finding was not kept, so the gain was measured on a model of it: 75 replays instead of 223.
- **Open:** a sandboxed replay has no limit on its events, so a candidate in which two nodes exchange messages endlessly still takes minutes.
  A limit was not added without a finding that shows the delay: a shortened sleep would also make a retest miss a timer, and the time may be spent in a wait for a recovery instead.
- **Tests:** `SpeculationTest.manyOutagesAndSleepsGoInChunksOnOneSlot`, and for the open part `SandboxSleeperTest`.
- **Cost:** A sandboxed finding with faults uploads more checkpoints.
