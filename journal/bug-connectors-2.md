# A kill made a correct HSQLDB a crash

**Found by** an independent model tester.

**Symptom.** With the manual's URL and `faults: [kill]`, HSQLDB got a `witnessed` crash.

**Cause.** HSQLDB refuses a lock file whose heartbeat is under 10 s old, and the shim connects once.

**Fix.** The dialect turns the lock file off, since isofarm knows that the earlier process is dead. `settings` can turn it on again. I rejected retrying every failed connection: it would turn each engine's failed recovery into a slow hang without its message.

**Test.** `JdbcTargetIT.hsqldbRestartsAtOnceAfterAKill`.

**Cost.** HSQLDB's own lock file no longer guards the data directory.
