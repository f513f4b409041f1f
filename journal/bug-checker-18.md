# checker-18: a store that drops the overwrites of write-only transactions passes

- **Found by:** an independent model tester of the connectors.
- **Symptom:** 201 lost writes gave exit code 0 under `read-committed`; 1a22492c exited 1.
- **Cause:** Since the fix of checker-4, only a read ordered two blind writes, and that read made the audit take another commit path.
- **Fix:** `WriteOnlyRepetition` repeats the write without a read. If it stays invisible for `statement_timeout`, a new session repeats it
  after a quiet period, which orders it by the bound on visibility. The session must be new, because an older one may have drawn its
  timestamp earlier. The test engine that never showed such a write counted as correct; it now counts as broken, beside two that reorder
  only recent writes.
- **Test:** `WriteAuditTest`, with `DROPS_WRITE_ONLY_OVERWRITES`.
