# A native sighting was sampled out behind sandboxed ones

- **Found** by the author of the [rules for native runs](bug-conversion-hides-race.md), while trying them on the real programs. Seen once.
- **Symptom.** A muted build had a race that only the sandbox had shown. The next build stalled in that window in native runs. Its campaign of 25 s had six sightings, and one native run had a lost update. It exited with 0.
- **Cause.** The three stored findings all came from the sandbox. Native and sandboxed runs share a fingerprint key, and so its sample. Triage had not saved the native sighting when fuzzing ended, so the gate had no converted finding to doubt.
- **Fix.** A race finding of the sandbox now counts like a converted one if native runs of its campaign sighted its fingerprint, and no stored finding with that fingerprint comes from a native run.
  A waiver does not cover it if the waived build's native runs sighted neither that fingerprint nor one of a waived race, or sighted it far less often. That gives exit code 3, until it lapses or the race is waived again.
- **Rejected.** A sample key of its own for a fingerprint's first native sighting would store it. But it adds a conversion of up to a minute to many drains, and exit code 3 whenever that fails, even if the muted build's native runs show the race as often. It was not built.
- **Cost.** No stored field and no replay. A muted race that the muted campaign's native runs missed by chance gives exit code 3 once native runs sight it, as a stored sighting already did. So does another rare waived bug with that fingerprint.
- **What remains.** The counts only withdraw a coverage. An unstored native sighting still passes if the waived build has no native counts, or if its native runs sighted that fingerprint or a waived race at a similar rate.
  An archived campaign without a waiver loses its native counts, so its unstored sightings stop counting then.
- **On the real programs,** two sequences of campaigns of 25 s muted a collector's race. A plain rebuild exited with 0 in both. No campaign had an unstored native sighting, so only the tests show the new rule.
  Of four builds that added a native stall, one exited with 3 through a stored finding, and three with 0. One of those had no native sighting. The other two had one each, but so had their muted build, which is the [limit of the rates](bug-conversion-hides-race.md#what-remains).
- **Tests:** `ConvertedFindingTest.unsavedNativeSightingThatTheMutedBuildLackedDoesNotPass` and the three after it, and `NativeRaceTest.nativeSightingDoesNotPassBehindAFindingOfTheSandbox`.
