# A range delete beside a weaker insert gave a confirmed false alarm

- **Found by:** the 1,000-worker drill: one sighting in 148 million transactions on the correct `serializable` stand-in. The oracle tests and 64 runs with amplified operations had shown none.
- **Cause:** T1 deletes a range, a read committed transaction inserts `d` into it, and T3 sees `d` but not T1's later put of `c`. T3 thus orders T1 after the insert, so the checker concluded that T1 deleted `d`.
  In fact T1 missed the row as a scan would. That is an anti-dependency on a weaker writer, which engines do not track and the checker exempts, but only for reads. A `DELETE` without a row count has the same hole,
  also in the release, on an engine for which deleting an absent key is no write.
- **Tried:** checking such a deleter as read committed, in `OwnModels`. Both examples passed. But `CorrectDatabaseTest` then had a new false `no-valid-order` under snapshot isolation, and two limits on misses were exceeded.
- **Done:** the generator gives no range deletes to a round with weaker levels, or to a build-up, whose loads can be weaker. That costs 5% of the rounds with range deletes, and those of the build-ups.
- **Open:** the checker's rule, and plain deletes. The next attempt should weaken the deleter to snapshot isolation, and only under a serializable model.
