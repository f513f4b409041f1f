# pg-orphaned-prepared: a prepared transaction of a closed session caused a hang

- **Found by:** an independent model tester of the clients and connectors.
- **Symptom:** With `idle_session_timeout`, PostgreSQL closed a session at its pause point. The transaction kept its locks, and a later statement was a hang.
- **Cause:** The adapter rolled a prepared transaction back only when it closed the session itself.
- **Fix:** The next successful health check rolls it back. That check follows each lost connection, unless a fault is active.
- **Test:** `PreparedTransactionIT.preparedTransactionOfAClosedSessionIsRolledBack`.
