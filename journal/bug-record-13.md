# record-13: two error replies differ from the manual

**Found by.** An independent model tester of the whole cluster under faults.

**Symptom.** Full followers gave 503 instead of 507. SIGTERM answered long polls with an HTML page and 500.

**Cause.** `BlobReplicator` dropped the kind of a peer's failure, and Jetty wrote the errors that no route sees.

**Fix.** A failed quorum with a full disk is `disk-full`. `JsonErrorHandler` writes Jetty's errors as `unavailable` or `invalid`.

**Tests.** `BlobStoreTest.fullFollowersAreReportedAsAFullDisk`, `HttpRobustnessTest.stopSendsNoHtmlToLongPolls`.
