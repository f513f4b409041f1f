# mariadb-statement-binlog: a refused weaker level was an error reply

- **Found by:** an independent model tester of the clients and connectors.
- **Symptom:** With `binlog_format: STATEMENT`, a serializable campaign got an `error-reply` for its transactions at read committed.
- **Cause:** InnoDB refuses that level at the first write (error 1665), and isofarm excuses a refusal only at `BEGIN`.
- **Fix:** The error is an abort.
- **Test:** `SqlSettingsIT.writeThatStatementLoggingRefusesAtAWeakerLevelIsAnAbort`.
