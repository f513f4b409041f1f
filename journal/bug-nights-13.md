# Pending findings were inconclusive after `isolation` was raised

- **Found by:** an independent model tester of sequences of nights
- **Symptom:** Findings that still failed gave exit code 3 and no failing group.
- **Cause:** The retest uploaded its reproduction with the old level and model, which the coordinator refuses.
- **Fix:** The retest runs at the campaign's level and model. Accepting the old level was rejected: the reduction would judge its
  weaker transactions by the stronger model.
- **Test:** `CaseMigrationTest.findingGetsTheRaisedLevelAndModel`
