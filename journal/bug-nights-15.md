# A retired task kept correct builds at exit code 3

- **Found by:** an independent model tester of sequences of nights
- **Symptom:** A fixed group was `inconclusive` in every night after its task had been renamed, or its command or fault removed.
- **Cause:** The retest sent requests that the target no longer offered, and `unusable` never lapses.
- **Fix:** `FeatureSupport` compares the schedule with `FEATURES` and `TASKS`. A schedule that the target or the campaign excludes
  is `undecidable` without a replay, and keeps an earlier absence. A retired level is replaced by the campaign's.
  A value of a setting counts as retired if the campaign no longer lists it and the build does not start with it.
- **Test:** `ChangedCampaignTest.groupStaysFixedAfterItsTaskIsRetired`

A group that had not been fixed before its fault, node or setting was removed still kept exit code 3, since no later fuzzing counted
for its lapse. `SearchCoverage` now takes three consecutive campaigns without it as a retirement. One restricted night lapses
nothing, and neither does a narrower search. Test: `GroupEvidenceTest.groupLapsesInTheThirdNightWithoutItsFault`.
