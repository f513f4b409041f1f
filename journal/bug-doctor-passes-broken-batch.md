# doctor-passes-broken-batch: `doctor` passes a `BATCH` that drops writes

- **Found by:** an independent model tester of the fixes.
- **Symptom:** Under a model without real-time order, a target that discarded every `PUT` of a batch passed.
- **Cause:** The repetition for a lagging snapshot accepted nil for the read.
- **Fix:** It sends the read in a second batch after the delay, and requires the value.
- **Test:** `DoctorTest.batchMayLagButMustNotDropAWrite`.
