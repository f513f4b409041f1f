# A session that failed during a disruption ended the run (also targets-7)

- **Found by:** An independent model tester of the connectors and fault injection.
- **Symptom:** A refused connection before `await-recovery` was a crash, and an unanswered `SESSION` at `resume` under a disk hold was a hang.
- **Cause:** Only a direct `openSession` during an active fault tolerated a failure.
- **Fix:** Every call for a session, direct or deferred, passes one handler, which loses the session if the target is disrupted and no node has
  exited. That also covers a disconnect's `ROLLBACK PREPARED` under a hold, and a large request to a paused node.
- **Test:** `FaultReplayTest.refusedSessionIsFailureOnlyOutsideDisruption`.
