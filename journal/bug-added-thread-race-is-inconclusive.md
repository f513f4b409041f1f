# A race in a new background thread gave exit code 3

**Found by** an earlier round, which listed it as a known issue.

**Cause.** No thread of the older build ran during the suspended step, so each replay there missed its preemption, and none counted as evidence.

**Fix.** If that step has no location, and the sandbox can suspend the older build's own code in another step, a comparison counts those replays. The race is then absent, as it already was if the older build had some other
background thread. A retest does not use this rule, because a wrong `fixed` would end a muting.

**Limit.** An old race whose timer fired over 5 s later on the older build counts as `introduced`. The fix was tested on simulated builds only.

**Test.** `SeededRetestTest.raceOfAnAddedThreadIsAbsentFromAnOlderBuildWhoseCodeCanBeSuspended`. Its second row has a build whose code is hidden, which stays undecided.

**Cost.** The limit above. No replay is added.
