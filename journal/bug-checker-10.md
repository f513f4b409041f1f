# Four shapes of history took quadratic time or memory

- **Found by:** an independent model tester of the checker
- **Symptom:** Checks of 500,000 operations exceeded 30 s of CPU time or 3 GB.
- **Cause:** Loops over all pairs of a read and a write, over all future keys of a scan, and over all edges for each edge; and a
  copy of a list for each append.
- **Fix:** Indexes replace the loops, also in `RegisterInference.findInsert`, and `OrderReplay` keeps hashes.
- **Test:** `ScaleTest`. Its timeout is generous, so only the memory case is certain to fail without the fix
