# The JDBC control connection skipped `connect`

- **Found by:** an independent model tester of the clients
- **Symptom:** With `connect: SET SCHEMA app`, the start or `RESET` did not find the table.
- **Cause:** Only the sessions' connections ran it.
- **Fix:** The control connection runs it before `create`, or after `create` if that fails. So does the exported Java
  program.
- **Test:** `JdbcTargetIT.connectRunsForCreateTasksAndReset`
- **Cost:** None.
