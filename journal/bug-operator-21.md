# operator-21: blobs are collected during a slow backup

**Found by.** An independent model tester of the operator's tools.

**Symptom.** A download of 20 minutes ended early with status 200.

**Cause.** The backup listed its blobs once, and garbage collection deleted those that the state released later.

**Fix.** `Replica.retainBlobs` keeps them until the backup ends. The body is always chunked, so that a client with
`Connection: close` also notices an abort (`CoordinatorApiTest.backupIsChunkedOnAConnectionThatCloses`). See also [operator-1](bug-operator-1.md).

**Tests.** `BlobFilesTest.retainedBlobSurvivesAnyNumberOfEpochs`.
