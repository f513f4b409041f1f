# record-6: a leader with a stalled disk keeps leading

**Found by.** An independent model tester of the whole cluster under faults.

**Symptom.** No upload was acknowledged while `fsync` did not return on the leader.

**Cause.** Ratis commits only what the leader has flushed, and the heartbeats went on.

**Fix.** After 10 s without progress of its log, a leader stops its heartbeats (`FlushMonitor`). After 10 s in one blob write, it
transfers leadership (`WriteMonitor`). Commits time out after 10 s in any case.

**Tests.** `StalledLeaderTest`, `BlobFilesTest.diskIsUnhealthyWhileAWriteExceedsTheStallTimeout`.
