# `clock` broke absolute monotonic sleeps

- **Found by:** An independent model tester of the connectors and fault injection.
- **Symptom:** `clock_nanosleep` returned `EINVAL`, so Python 3.11 targets crashed. Monotonic timers followed the offset.
- **Cause:** libfaketime 0.9.10 converts every absolute time as a wall time, and has no option against that.
- **Fix:** Each node preloads a copy in which `clock_nanosleep`, `timer_settime` and `timerfd_settime` have other names, so the C library's apply. An
  absolute wall-clock timer of those three is therefore early or late by the offset during a step. A library of our own would be C, and isofarm is
  Java.
- **Test:** `WallClockTest.absoluteMonotonicTimersAreUnchanged`.
- **Second fix:** A target that relies on such a timer, as in a commit wait, could be accused. `ClockMonitor` now looks for these timers in `/proc`. Once it has
  seen one, a failure on a shifted clock is unattributed (exit code 3, with the cause). A refusal at the start would also stop harmless uses.
  Test: `ClockSideEffectTest.failureAfterAStepBesideAnAbsoluteWallClockTimerIsUnattributed`, with two controls.
  Only servers count: an independent model tester showed that the timer of `timeout` hid real bugs (`timerOfAWrapperHidesNoCrash`).
- **Cost:** Such a target's real bugs are inconclusive under `clock`, also if its `timer_create` timer is relative, which `/proc` does not show.
- **Open:** The timer is still wrong (`WallClockTest.absoluteWallClockTimerFollowsTheOffset`, expected to fail), and a rare, brief one can escape the samples.
  Renaming cannot select by clock. Interception would see every call, but `clock` would then need its kernel and privileges. No conversion at the call
  would suffice either: a real step also moves armed timers, which needs a wall clock for each process in the kernel, and time namespaces have none.
