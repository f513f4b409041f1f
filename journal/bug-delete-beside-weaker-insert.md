# A delete beside a weaker insert gave a confirmed false alarm

- **Found by:** the 1,000-worker drill: one sighting in 148 million transactions on the correct `serializable` stand-in. The oracle tests and 64 runs with amplified operations had shown none.
- **Cause:** T1 deletes a range, a read committed transaction inserts `d` into it, and T3 sees `d` but not T1's later put of `c`. T3 thus orders T1 after the insert, so the checker concluded that T1 deleted `d`.
  In fact T1 missed the row as a scan would. That is an anti-dependency on a weaker writer, which engines do not track and the checker exempted, but only for reads. A `DELETE` without a row count had the same hole.
- **Tried first:** checking such a deleter as read committed, in `OwnModels`. Both examples passed, but `CorrectDatabaseTest` had a new false `no-valid-order` under snapshot isolation, and two limits on misses were
  exceeded. The generator then sent no range delete beside a weaker transaction, which left plain deletes, two other generators and users' histories.
- **Fix:** the transaction keeps its level, and only the derived version order is in doubt. A blind delete without a row count, at either end of a derivation, is judged as a read of an absent key:
  `WeakerWriters` discards the proof if a weaker writer may hide that anti-dependency, and `LevelVerifier.verifyBlindDelete` rejects it. What snapshot isolation forces still counts. The generator's exception is gone.
- **A regression, found by an independent model tester:** at first any earlier weaker write of the key excused the delete, even a load that was long replaced, and a write skew passed.
  A weaker version no longer counts if the deleter has read from a writer of the key that is that transaction, or began after it.
- **Also fixed:** the verifier accepted, under snapshot isolation, a derived ww edge that starts at such a delete. The checker never built one there, but a shrink reuses proofs that only the verifier checks.
  Under serializable, such an edge may be an anti-dependency, so the verifier now applies the exception for weaker writers to the whole proof, as the checker does.
- **Test:** `NarrowedRuleTest`, and the [engine oracle](checker-engine-oracle.md), which shows the old rule in 7 of 40,000 histories of its serializable multi-version engine.
  `RoundShapeTest.roundWithWeakerLevelsHasRangeDeletes` replaces the test of the generator's exception.
