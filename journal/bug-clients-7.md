# clients-7: the approval prompt omits what a `jdbc` target runs

- **Found by:** an independent model tester of the clients and guards.
- **Symptom:** After `y`, a statement in the URL ran that the prompt had not shown.
- **Cause:** `Terminal.approveTarget` printed neither `jdbc` nor `bundle`.
- **Fix:** It prints both.
- **Test:** `UntrustedInputIT.promptShowsTheJdbcUrl`.
