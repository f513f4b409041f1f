# lost-commit ordered blind writes by real time

- **Found by:** an independent model tester of the checker
- **Symptom:** Correct timestamp ordering got `lost-commit` under `serializable`.
- **Cause:** Two blind writes through one node were ordered by their replies under every model.
- **Fix:** A source precedes the lost write only by the model's own order, or if the writer had read from the source's
  transaction. The audit obtains that read (bug-known-12.md). Cost: without such a model, a recovery that loses only blind
  overwrites is not proved, and a case has one more read.
- **Test:** `LostWriteTest`, `WriteAuditTest`
