# `replay --attach` sent `RESET` without `--reset`

- **Found by:** An independent model tester of the connectors and fault injection.
- **Symptom:** Replaying a finding of a race run removed the keys of the user's server.
- **Cause:** `Executor` ran the step `clear` on any driver.
- **Fix:** An attached RESP instance without `--reset` refuses a reset, and a schedule with `clear` is refused before its first step, with exit code
  2. An attached SQL table is checked to be empty first, so `clear` removes only rows of the replay there.
- **Test:** `AttachedReplayTest`.
