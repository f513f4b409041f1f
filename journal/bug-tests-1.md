# tests-1, known bug 34: set-up consumes `duration`, and a correct build exits 3

- **Found by:** an independent model tester of the test suite on loaded machines.
- **Symptom:** A correct target with a start of 5 s sent about 30 statements in a campaign of 8 s, below the evidence floor. `RaceIT`,
  `RunIT` and `ShimsIT` failed in the same way on busy cores.
- **Cause:** `duration` counts from the first lease, which precedes the set-up check and the start of the instance.
- **Fix:** Once all runs have ended with a small sample and too little evidence, the leader logs `extend-fuzzing` (`ExtensionPolicy`).
  Waiting only for the first completed seed was tried before and is not enough, because that run can be short too. An extension is as long
  as the campaign so far, so it covers another start. There are at most three, none beyond the deadline's drain, and none for a large sample
  or a target that crashes. A short campaign on a target that is both slow and without evidence now takes up to eight times as long to exit
  3.
  On a loaded machine, `AlternativeSettingsIT` once passed its broken build, probably because late starts cut both first runs just above
  the floor. A small sample of only first runs therefore gets one further run.
- **Test:** `FuzzingExtensionTest`. The three integration tests still require exit code 0.
