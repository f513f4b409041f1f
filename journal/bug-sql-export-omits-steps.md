# The `sql` and `spec` exports omitted `clear` and `sleep`

- **Found by:** An independent model tester of the clients, as a lead.
- **Symptom:** A spec neither waited nor emptied the table, so a bug that needs a timer or `TRUNCATE` did not show, and scans had extra rows.
- **Cause:** `SqlStatement` had SQL only for requests, and a spec has no step without SQL.
- **Fix:** `clear` becomes `TRUNCATE` if no transaction is open, as in a replay. On PostgreSQL a delay runs `pg_sleep` in a session of its own.
- **Test:** `SqlCommandsIT.specExecutesClearAndSleep`
- **Cost:** None.
