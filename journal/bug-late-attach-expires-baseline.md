# late-attach-expires-baseline: a late acknowledgement ended a later campaign's muting

- **Found by:** an independent model tester of the fixes.
- **Symptom:** `submit --attach` of an interrupted campaign changed the exit code of a later, finished one from 0 to 1.
- **Cause:** The acknowledged campaign then looked like the later one's expired baseline, although it was no candidate at that one's start.
- **Fix:** Only a campaign that was acknowledged by that start counts.
- **Test:** `DeliveredVerdictTest.lateAcknowledgementDoesNotMakeAMissingBaselineAnExpiredOne`.
