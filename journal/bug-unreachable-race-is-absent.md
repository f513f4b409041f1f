# A race was "absent" on a build whose code had no locations

**Found by** an independent model tester.

**Symptom.** `replay` exited 0 for a race case on the same source, built with Go's `-race`.

**Cause.** The search ended without a doubt when its locations ran out. Such a build still has some, in its shim, at system calls and at plain accesses, and it passes at all of them.
Comparisons also ignored the search's time limit.

**Fix.** Absence needs a suspension outside the shim libraries, at a synchronization or at a location of the stored kind. Otherwise a retest is undecidable, and so is a comparison.
If the suspended statement has no such location, the other statements are probed, since a fix can remove a statement's locks.

**Rejected.** Any suspension as evidence is the old rule in effect. A function of the stored stack as evidence fails for renamed functions and stripped builds.

**Test.** `SeededRetestTest.raceIsAbsentOnlyIfTheBuildsOwnCodeCanBeSuspended`. A Go store whose module is named `runtime/store` hides its code: `replay` exits 3 there, and 0 on a build with a commit mutex.

**Cost and limits.** A build without any lock in its own code cannot show the absence of a race at a lock. Long, unreduced findings get no search of locations. A build that hides only some of its code is not detected.
