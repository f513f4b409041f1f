# `scan_rows` hid a moved threshold

- **Found by:** an independent model tester of the operator's tools
- **Symptom:** With `scan_rows: 100`, `bisect` said `good` after a threshold had moved from 4 to 90 rows.
- **Cause:** One factor was below the threshold, and the target refused the scan of the next, which counted as a pass.
- **Fix:** After the first refused scan or append, `ThresholdSearch` bisects for the largest accepted factor. Cost: up to 15 more variants.
- **Test:** `AbsenceTest.thresholdJustBelowAScanLimitStillFails`
