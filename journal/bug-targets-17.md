# `--reset` dropped `isofarm_kv`

- **Found by:** An independent model tester of the connectors and fault injection.
- **Symptom:** The user's index disappeared, and a view made the replay exit 3.
- **Cause:** The table was dropped to remove the indexes that steps of an earlier replay had created.
- **Fix:** The table is truncated. On an attached server, steps name their indexes `isofarm_step_*`, and only those are dropped. Comparing with the
  indexes at the start would miss those of an earlier process.
- **Test:** `SqlSettingsIT.resetOfAttachedServerRemovesOnlyRowsAndIndexesOfSteps`.
