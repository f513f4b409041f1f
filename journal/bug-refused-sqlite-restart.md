# The SQLite example could not restart

- **Found by:** A model developer, in long runs on real databases.
- **Symptom:** A crash with `faults: [kill]`.
- **Cause:** It created its table twice.
- **Fix:** `IF NOT EXISTS`.
- **Test:** `SqlKillIT.sqliteExampleRestarts`.
