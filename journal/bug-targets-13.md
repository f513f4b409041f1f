# The JDBC shim kept the connections of closed sessions

- **Found by:** An independent model tester of the connectors and fault injection.
- **Symptom:** "too many clients" and a hang, although the campaign declared a lower limit.
- **Cause:** A store did not learn that a session had ended, so up to 64 idle connections stayed open, beside a pool for tasks.
- **Fix:** `Store.closeSession` tells it. A task uses its session's connection.
- **Test:** `JdbcServerIT.disconnectClosesTheSessionsConnection`.
