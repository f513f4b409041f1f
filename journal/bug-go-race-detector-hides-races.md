# Go's `-race` hid every race between critical sections

**Found by** an independent model tester.

**Symptom.** A store that releases its mutex between validation and writes failed in the default build, and passed with `-race`. It has no data race, so the detector was silent too.

**Cause.** The functions of `sync/atomic` then call the detector's runtime, on another stack, and the atomic instructions are there.

**Fix.** The first instruction of each such function is a site, as for channels. The thread holds no lock of the detector there.

**Test.** `LanguagePreemptionTest.goRaceDetectorHidesNoSynchronization`.

**Limit.** These builds have no location right after an atomic operation, and the search does not know which locks a goroutine holds.

**Cost.** Race runs on such builds have more sites. Their rate was not measured.
