# known-22: a seed does not fix a run with faults or races (open)

**Found by.** A model that read the journal and the manual.

**Symptom.** One seed gave 6 to 19 kills and 0 to 13 sightings, so a seed that runs again may not repeat its sighting.

**Cause.** The target decides whether a commit in flight survives a kill, which raced statement wins, and which waiter wakes
first. The next statements depend on those replies. The load during a fault also depends on how long the restart takes.

**Fix.** Partial. The load and the faults shared one random stream, so one further statement changed every later fault. Each later outage now
has a stream of its own, which fixes its number of faults, its length, and the kind of its first fault and the choice of its node.

The rest cannot be fixed:

- A kill that races a commit, an election and a raced statement are decided by the target's threads and timers, which its protocol does not control.
  An unknown commit decides what later reads return and which transactions abort, and so the statements that are valid next.
- A schedule records the elapsed time of each fault, so that a replay lets the same timers expire.
- To stop the load during faults, or to end races, would lose the bugs that need them.

A finding stores its schedule, and labels rest on that.

**Tests.** `FaultSourceTest.seedFixesTheFirstFaultOfEachLaterOutageWhateverTheReplies`. `FaultCaseIT.seedFixesTheScheduleOfARunWithKills` delays
one restart, and is expected to fail.
