# A late reply of a deposed leader indicated a rollback

**Problem.** A reply's `Isofarm-Log` header had the leadership id of the term and the index that the replica had applied when it wrote
the reply. A request that outlasted the term, such as one with a slow body, got the index of a follower. That index lies after the
start of the successor's term. The client sent it to the successor, which logged a rollback, and no running campaign could pass.

On three intact replicas, a heartbeat whose body arrived during a partition of the leader showed this at the first attempt. Fifteen pauses of the
leader under 15,000 short requests did not, so the window is small without a slow request.

**Options.**

| Option | Result |
| --- | --- |
| Read the index when the request arrives | The mark would not cover the command that the reply acknowledges. |
| Compare other leaderships' marks with the present index | A log that has grown since its rollback would hide it. |
| Send no mark after the end of the term (chosen) | The client keeps its previous mark. A replica's status reads the index before the term, so it needs no further call. |

**Test.** `DeposedLeaderTest.replyAfterTheEndOfATermDoesNotIndicateARollback`.
