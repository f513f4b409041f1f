# Two deletes could both count one row

- **Found by:** an independent model tester of the checker
- **Symptom:** Two concurrent deletes that replied `+OK 1 row` passed `strict-serializable`.
- **Cause:** No rule took a read from that reply.
- **Fix:** The exact check and its verifier require a row in the snapshot of such a delete, if the proof has every write of the
  key. On a larger key, `check` exits 3.
- **Test:** `ModelVerdictTest`, `SearchBoundTest`
