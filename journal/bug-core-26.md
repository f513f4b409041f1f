# core-26: SIGTERM to a worker and its instances is a crash of the target

- **Found by:** an independent model tester of the core.
- **Symptom:** About one such stop in three spooled a crash with code 143, and a correct build then exited 1.
- **Cause:** The target can exit before the JVM's shutdown hooks run, and a stopping worker now spools its sightings.
- **Fix:** After an exit with code 0, 129, 130 or 143, isofarm waits 500 ms for its own stop. Each real crash with such a code costs that
  time.
- **Test:** `TargetLaunchTest.sigtermThatAlsoStopsIsofarmIsNoCrash`.
