# record-5: a leader without free inodes keeps leading

**Found by.** An independent model tester of the whole cluster under faults.

**Symptom.** Every upload got 507 while both followers had space.

**Cause.** Only a lack of free bytes caused a transfer of leadership.

**Fix.** `WriteMonitor` marks the disk as failing for 10 s after any failed blob write. Such a leader transfers leadership, and
such a follower is not chosen.

**Tests.** `BlobStoreTest.leaderThatCannotCreateFilesTransfersLeadership`.
