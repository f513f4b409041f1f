# targets-23: a signal handler without `SA_RESTART` hides intermittent crashes

- **Found by:** an independent model tester of the connectors.
- **Symptom:** Four crashes on an assertion gave exit code 0.
- **Cause:** The fix of known bug 24 made such a run inconclusive, and the seed passed in its next attempt.
- **Fix:** The failure kind `unattributed` ends the seed as failed at once, so the campaign exits 3 and names the handler.
- **Test:** `CampaignRulesTest.seedWithAnUnattributedTargetFailureIsNotRepeated`.
