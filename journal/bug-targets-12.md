# `rejoin: restart` killed a SQL server without its durable settings

- **Found by:** An independent model tester of the connectors and fault injection.
- **Symptom:** Lost commits on MariaDB with `faults: [pause]`.
- **Cause:** The settings depended on the listed faults only.
- **Fix:** `TargetSpec.listInjectedFaults` adds the implied kill, for SQL servers and JDBC engines.
- **Test:** `SqlKillIT.restartAfterPauseKeepsCommits`.
