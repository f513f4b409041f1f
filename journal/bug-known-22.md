# known-22: a seed does not fix a run with faults or races (open)

**Found by.** A model that read the journal and the manual.

**Symptom.** One seed gave 6 to 19 kills and 0 to 13 sightings, so a seed that runs again may not repeat its sighting.

**Cause.** The target decides whether a commit in flight survives a kill, which raced statement wins, and which waiter wakes
first. The next statements depend on those replies. The load during a fault also depends on how long the restart takes.

**Fix.** None. Only the last dependence could be removed, by stopping the load during faults, which would lose the bugs that
need that load. The others need control of the threads of the target, which its protocol does not give. A finding stores its
schedule, and labels rest on that.

**Tests.** `FaultCaseIT.seedFixesTheScheduleOfARunWithKills`, expected to fail.
