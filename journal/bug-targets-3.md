# `clock` broke absolute monotonic sleeps

- **Found by:** An independent model tester of the connectors and fault injection.
- **Symptom:** `clock_nanosleep` returned `EINVAL`, so Python 3.11 targets crashed. Monotonic timers followed the offset.
- **Cause:** libfaketime 0.9.10 converts every absolute time as a wall time, and has no option against that.
- **Fix:** Each node preloads a copy in which `clock_nanosleep`, `timer_settime` and `timerfd_settime` have other names, so the C library's apply. An
  absolute wall-clock timer of those three is therefore early or late by the offset during a step. A library of our own would be C, and isofarm is
  Java.
- **Test:** `WallClockTest.absoluteMonotonicTimersAreUnchanged`.
- **Open:** A target that relies on such a timer not expiring early, as in a commit wait, can be accused. Renaming cannot select by clock, and libfaketime
  has no setting for that. Under interception, the supervisor would have to hold the sleep, which no signal could then interrupt.
  No conversion at the call would suffice either: a real step also moves the timers that are already armed, which needs a wall clock
  for each process in the kernel, and time namespaces have none.
  `WallClockTest.absoluteWallClockTimerFollowsTheOffset` is expected to fail.
