# A JDBC server got the shim's port

**Found by** an independent model tester.

**Symptom.** With `protocol: jdbc`, a server that took its port from `{port}` in `env`, or from `{client_port:1}`, never became ready.

**Cause.** Only the literal `{port}` in `command` and `url` was renamed to the database's port.

**Fix.** Both placeholders are renamed, also in `env`.

**Test.** `JdbcCommandTest`.

**Cost.** None.
