# A race run slept for minutes on a polling target

**Found by** an independent model tester.

**Symptom.** Race runs of 15 and 213 statements took 115 and 82 s on a correct target whose event loop polls. With a deadline, the campaign exited 3.

**Cause.** `Preemptions.sleepUntilHit` had no limit on events and ignored the end of its task.

**Fix.** Race runs sleep through `SandboxSleeper` like all others; see [sleep-cost](sleep-cost.md).

**Test.** `SleepCostTest.sleepOfARaceRunEndsAtItsEventLimit`. `cheapSleepKeepsItsDuration` checks the other side.
