# The JDBC shim kept the connections of closed sessions

- **Found by:** An independent model tester of the connectors and fault injection.
- **Symptom:** "too many clients" and a hang, although the campaign declared a lower limit.
- **Cause:** A store did not learn that a session had ended, so up to 64 idle connections stayed open, beside a pool for tasks.
- **Fix:** `Store.closeSession` tells it. A task uses its session's connection.
- **Test:** `JdbcServerIT.disconnectClosesTheSessionsConnection`.

# A run with faults waited for its own idle transactions at the connection limit

- **Found by:** The script of the bug above, in about one of twenty runs.
- **Symptom:** PostgreSQL with `limits.connections` and `pause` got a hang at a write. Its log showed an ordinary wait for an idle transaction.
- **Cause:** A stream's next release was a `BEGIN` without an available connection, and so delayed the steps of the stream's lock holders. `Load` then waited
  for the blocked statements, and the executor took the third timeout for a hang. Load only varied the schedule.
- **Fix:** Such a stream disconnects one of its idle connections instead.
- **Test:** `FaultSourceTest.neverWaitsForReplyWhileOwnTransactionIsIdleAtTheConnectionLimit`
- **Cost:** That connection's transaction is rolled back.
