# A scan could omit rows if five keys of its range were ever deleted

- **Found by:** an independent model tester of the checker
- **Symptom:** Exit code 0 for a scan that returned one of five committed rows.
- **Cause:** The bound counted the deletes of the whole history.
- **Fix:** Above the bound, a scan still has nil reads of the keys that have a row during its transaction (`LiveKeys`), and of 64
  more if it returned a deleted row.
- **Test:** `ModelVerdictTest`
