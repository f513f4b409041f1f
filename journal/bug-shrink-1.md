# shrink-1: a confirmed case fails in no fresh replay

**Found by.** An independent model tester of the shrinker.

**Symptom.** A bug that needs a process older than 0.25 s got a `confirmed` case without a sleep. `replay` had 0 hits in 20 and
exited 0.

**Cause.** A slot started up to 16 instances at once and used them in turn, so they had been idle for a time that no schedule
records. `retest` kept spare instances too.

**Fix.** Every fresh replay calls `InstancePool.startFreshInstance`, which never returns a spare. Only fuzzing runs still start
in batches.

**Tests.** `SlotInstancesTest.freshReplayUsesNoInstanceThatWasStartedInAdvance`.

**Cost.** The starts of one slot no longer overlap. A plain case takes 33 starts, so with one slot and a start that waits 1.5 s
it takes about 50 s. Other slots still take replays.
