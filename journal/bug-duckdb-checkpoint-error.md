# duckdb-checkpoint-error: a refused checkpoint was an error reply

- **Found by:** an independent model tester of the clients and connectors.
- **Symptom:** DuckDB with `maintain: CHECKPOINT` got an `error-reply` in every run.
- **Cause:** DuckDB refuses a checkpoint beside an open writer, and that message was no known conflict.
- **Fix:** It is one, so the task is skipped.
- **Test:** `JdbcTargetIT.checkpointOfDuckDbBesideAWriterIsSkipped`.
