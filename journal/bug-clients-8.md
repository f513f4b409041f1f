# The recording of a reconnecting client did not replay

- **Found by:** an independent model tester of the clients
- **Symptom:** `replay` exited 1 with PostgreSQL's `too many clients`.
- **Cause:** The proxy recorded no disconnect, so a replay opened all sessions at once.
- **Fix:** The proxy records the disconnects before the first statement of a new session.
- **Test:** `ProxyVerdictIT.disconnectIsRecordedBeforeNextSession`
- **Cost:** One more step for each closed connection. Older recordings still lack these steps.
