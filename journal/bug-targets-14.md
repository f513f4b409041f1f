# An idle timeout of a JDBC server was an error reply

- **Found by:** An independent model tester of the connectors and fault injection.
- **Symptom:** "-ERR ... terminating connection due to idle-session timeout".
- **Cause:** Every error but a conflict became `-ERR`.
- **Fix:** If the connection is no longer valid, the shim closes its client's. `RESET` reconnects too. An embedded engine still gives `-ERR`, since
  only an internal error invalidates its connections.
- **Test:** `JdbcServerIT.connectionThatTheServerClosedIsNoErrorReply`.
