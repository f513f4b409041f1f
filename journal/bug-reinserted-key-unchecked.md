# reinserted-key-unchecked: `check` passed anomalies on a reinserted key

- **Found by:** a model tester's brute-force oracle, and a second one that a model developer wrote.
- **Symptom:** Of 14,500 random histories of 3 to 12 transactions with deletes, 13 had no execution under snapshot isolation, and exit code 0.
- **Cause:** In 6 the oracle was wrong: a transaction that inserts a key and deletes it again leaves no row, and so has no write conflict.
  The other 7 had `+OK 1 row`. The second check of a [reinserting transaction](sql-row-counts.md) skipped the whole key, and so hid a changed
  reread, a read skew or a lost update on it.
- **Fix:** Under the snapshot models, `ExecutionSearch` now checks that key at the declared level. It excuses the write conflict only if the key is absent
  at the snapshot and at the commit. `repeatable-read` skips no key, and takes the transaction's nil reads as predicate reads. All 7 exit with 3.
- **Regression:** A model reviewer showed that this search reached its step limit on long, valid histories with lagging snapshots, since its graph lacks
  the reinserted keys. It now runs only if `RowExecution` rejects the order of the replies, and the history fails without the excuse.
- **Test:** `SearchBoundTest.anomalyOnAReinsertedKeyDoesNotPassSnapshotIsolation`, `repeatableReadExcusesOnlyTheNilReadOfAReinsertedKey`,
  `longHistoryWithReinsertionsAndLaggingSnapshotsPasses`.
- **Cost:** Further searches for a file with such a key. With 3% unknown commits, 3,000 to 6,000 transactions took a model reviewer 20 to 56 s
  instead of 2 s. Such a history can also reach the step limit,
  and exit with 3. A campaign needs proofs, so it still treats the transaction as read committed.
