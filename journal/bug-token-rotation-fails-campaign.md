# A rotation of the worker token made a correct build exit 3

**Found by** an independent model tester.

**Symptom.** Once one follower had the new token, no seed of a campaign with a new build completed.

**Cause.** A download asks every replica, and ended at the first 401.

**Fix.** A 401 ends a download only once the latest request to every replica has failed.

**Test.** `BundleDownloadTest.refusedTokenEndsTheDownloadOnlyIfNoReplicaServesIt`.

**Cost.** A download with a wrong token asks every replica before it fails.
