# Server settings broke the adapter's SQL

- **Found by:** An independent model tester of the connectors and fault injection.
- **Symptom:** Error replies with `standard_conforming_strings: off` or `completion_type: CHAIN`.
- **Cause:** Sessions inherited these settings.
- **Fix:** Each session sets them, and also `sql_safe_updates` and `sql_select_limit`, which would refuse writes and cut scans.
- **Test:** `SqlSettingsIT.settingDoesNotChangeTheMeaningOfStatements`.
