# `check` was inconclusive on correct histories with concurrent commits and deletes

- **Found by:** a model developer, with generated histories of a serial store.
- **Symptom:** Exit code 3 for all six recorded runs of the correct serializable stand-in with `strategy: free`, and for a register history with
  nil writes that 1a22492c passed.
- **Cause:** Since the fix of checker-8, a nil read of an often deleted key needs an execution that explains it. Only the order of the replies and
  that of the edges were tried, and concurrent commits take effect in neither.
- **Fix:** `CommitOrderSearch` searches the orders that agree with real time, with or without each unknown commit. `GuessedExecution` checks
  its result. All 48 recorded runs of the stand-in, a lagging store, PostgreSQL and H2 pass. Of 7,800 simulated histories of correct engines
  with 10 to 20% unknown commits, about 100 are inconclusive, against 734 before.
- **Test:** `ConcurrentCommitTest`.
- **Cost:** up to about 1 ms a transaction, only if the two simple orders fail.
