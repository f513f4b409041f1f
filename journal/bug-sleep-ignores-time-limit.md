# A sandboxed sleep ignored its run's time limit

**Found by** a night on 400 cores, in which a correct engine exited 3.

**Symptom.** A run with a limit of 33 s took 441 s, so its seed had no result at the end.

**Cause.** The budget of a sleep counted events, and the engine's collector computes at each wake-up. That engine was not run again; a ticker that computes five times a second shows the same overrun.

**Fix.** `SandboxSleeper` ends a sleep with its run, and limits the CPU time of a run's sleeps. [sleep-cost](sleep-cost.md) has the options and the costs.

**Tests.** `SleepCostTest.sleepsOfATargetThatComputesAtEachWakeUpAreShortened` and `endOfTheRunEndsEverySleepButThatOfAProof`. Both compare the trace hash of a replay.
