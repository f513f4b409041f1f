# A campaign with a lost blob was never archived

- Found by: a model that reviewed the fixes of nights.
- Symptom: it stayed in memory for the leader's whole term, also after the blob had returned or its finding had been deleted.
- Cause: `ArchiveStore` never cleared its set of skipped campaigns.
- Fix: each is tried again after ten minutes.
- Test: `ArchiveApiTest.campaignIsArchivedAfterItsLostBlobHasReturned`.
