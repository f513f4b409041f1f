# The checker did not find an anomaly again in a prefix (known bug 6, shrink-9)

- **Found by:** farm drills, and an independent model tester of the shrinker
- **Symptom:** Findings ended as not reproduced, and a case kept a read without which `check` passed its lost update.
- **Cause:** The exact check started only from undecided reads, and an excused cycle could displace a real one.
- **Fix:** It also starts from blind deletes, and `check` adds the check of a run if levels are mixed. `Reachability` now bounds
  its search at a position with very many arcs.
- **Test:** `ProvingPrefixTest`, `ModelVerdictTest`
