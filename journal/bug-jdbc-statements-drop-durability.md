# jdbc-statements-drop-durability: a custom `create` or `connect` gave a false lost commit

- **Found by:** an independent model tester of the clients and connectors.
- **Symptom:** With `kill`, HSQLDB failed with any `statements.create`, and H2 with any `statements.connect`.
- **Cause:** The engine's settings for durability and locks were part of the default statement, which the campaign's replaced.
- **Fix:** They precede the campaign's statement, which can still change them. Derby's lock timeouts stay in its default
  `create`, because isofarm ends deadlocks without them.
- **Test:** `JdbcDialectTest`.
