# core2-7: a fault excused the next errors of the restarted node itself

- **Found by:** An independent model tester.
- **Symptom:** In a cluster of three, a node answered one `GET` with a corruption error after each of its restarts, and the campaign passed.
- **Cause:** Each node could fail one statement for each peer after any fault, because its connection to that peer may be stale.
- **Fix:** A new process has no stale connection, so its start ends its allowance. The other nodes keep theirs, which the manual now states and the report counts.
  To require a broken socket as evidence would accuse clients such as Go's `net/rpc`, which notice the closure at once and fail the next call without a system call.
- **Test:** `FaultReplayTest.onlyAPeerOfARestartedNodeMayFailOneStatement`
- **Cost:** None.
