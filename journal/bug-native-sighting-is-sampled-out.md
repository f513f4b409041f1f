# A native sighting was sampled out behind sandboxed ones (open)

- **Found** by the author of the [rules for native runs](bug-conversion-hides-race.md), while trying them on the real programs. Seen once.
- **Symptom.** A muted build had a race that only the sandbox had shown. The next build stalled in that window in native runs. Its campaign of 25 s had six sightings, and one native run had a lost update. It exited with 0.
- **Cause.** The three stored findings all came from the sandbox. Native and sandboxed runs share a fingerprint key, and so its sample. Triage had not saved the native sighting when fuzzing ended, so the gate had no converted finding to doubt.
- **Not tried.** A sample key of its own for a fingerprint's first native sighting would store it, and give the waived campaign its evidence too. It adds a conversion of up to a minute to many drains, and exit code 3 whenever that fails.
  It needs a measurement of muted nights first.
- **Test:** `ConvertedFindingTest.unsavedNativeSightingThatTheMutedBuildLackedDoesNotPass`, expected to fail.
