# The JDBC shim kept the connections of closed sessions

- **Found by:** An independent model tester of the connectors and fault injection.
- **Symptom:** "too many clients" and a hang, although the campaign declared a lower limit.
- **Cause:** A store did not learn that a session had ended, so up to 64 idle connections stayed open, beside a pool for tasks.
- **Fix:** `Store.closeSession` tells it. A task uses its session's connection.
- **Test:** `JdbcServerIT.disconnectClosesTheSessionsConnection`.
- **Open:** At a load of about 100 on 32 cores, its script failed in 2 of 7 runs. The examined one had a hang at `APPEND`, without a
  refused connection. The cause is unknown, so there is no test.
