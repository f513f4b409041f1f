# A target whose deletes always found no row passed

- **Found by:** an independent model tester of the checker
- **Symptom:** Exit code 0 under `read-committed`, if each ignored delete replied `+OK 0 rows`.
- **Cause:** Such a delete is a stale read, and the audit examined only the last read of a key.
- **Fix:** The audit repeats the delete on new rows. If they remain for `statement_timeout`, it deletes them again after a quiet
  period, where a reply of no row proves `lost-commit`.
- **Test:** `WriteAuditTest`
