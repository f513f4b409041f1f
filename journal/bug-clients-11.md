# clients-11: one deeply nested upload stops all snapshots and backups

- **Found by:** an independent model tester of the clients and guards.
- **Symptom:** After a finding whose `parameters` were nested 997 deep, `GET /v1/backup` gave 503 and no replica wrote a snapshot.
- **Cause:** The snapshot wraps the parameters in further levels, beyond Jackson's limit of 1,000 for writing.
- **Fix:** An upload's parameters may be nested 32 deep. Stored data may be 100 levels deeper than any input that a release accepted.
- **Test:** `UploadLimitsTest.deeplyNestedParametersAreRefused`;
  `ReleasedDataTest.findingWithDeeplyNestedParametersSurvivesSnapshotAndBackup`.
