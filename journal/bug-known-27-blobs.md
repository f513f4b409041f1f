# known-27-blobs: a short-lived cluster never deletes blobs

**Found by.** A model's review of the manual and the journal.

**Symptom.** The disk of repeated `isofarm run` commands kept every replaced blob.

**Cause.** A blob is deleted two epochs of 10 minutes after its release, and that time restarted with the process.

**Fix.** A replica with an intact log deletes the unreferenced blobs of earlier starts once it has applied its nonce, which
invalidates their receipts. The garbage of the last run stays until the next start.

**Tests.** `BlobStoreTest.groupThatNeverRunsForACollectionIntervalDeletesReleasedBlobs`.
