# checker-18: a store that drops the overwrites of write-only transactions passes

- **Found by:** an independent model tester of the connectors.
- **Symptom:** 201 lost writes gave exit code 0 under `read-committed`; 1a22492c exited 1.
- **Cause:** Since the fix of checker-4, only a read ordered two blind writes, and that read made the audit take another commit path.
- **Fix:** `WriteOnlyRepetition` repeats the write without a read. If it stays invisible for `statement_timeout`, it is repeated
  after a quiet period, which orders it by the bound on visibility. 64 other commits come first, because a connection may have drawn its
  timestamp at its last use. The first version used a new session instead, and accused a correct store with a connection pool.
  The test engine that never showed such a write counted as correct; it now counts as broken, beside two that reorder
  only recent writes.
- **Test:** `WriteAuditTest`, with `DROPS_WRITE_ONLY_OVERWRITES` and `ORDERS_WRITES_BY_POOLED_TIMESTAMPS`.
