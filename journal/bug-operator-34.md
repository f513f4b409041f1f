# operator-34: a lost blob breaks every later night

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** After the restore of an incomplete backup, a lost bundle was never uploaded again (exit code 3), and a lost history ended
  `submit --wait` with exit code 2.
- **Cause:** The bundle's query looked only at the state, and the report needed every file.
- **Fix:** The query fetches the blob. The report omits a file whose blob is lost, with a warning. The same mistake was in
  two more places: with one replica down, the query gave 503 for ever, and a campaign with a lost blob blocked the archiving of all later ones.
- **Test:** `CoordinatorApiTest.lostBundleIsUploadedAgain`, `ReportWriterTest.lostHistoryIsOmitted` and `lostCaseAndCheckpointAreOmitted`,
  `CoordinatorApiTest.bundleThatNoReachableReplicaHasIsUploadedAgain`, `ArchiveApiTest.lostBlobDoesNotPreventTheArchivingOfLaterCampaigns`.
