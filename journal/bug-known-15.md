# check passed invalid histories

- **Found by:** the checker's oracle test
- **Symptom:** Up to 23% of small invalid histories had no proof, and many of them exit code 0. So had a write skew of a transaction that
  reinserts a key, half of an unknown delete after 16 unrelated transactions, and a write skew of blind deletes under `repeatable-read`.
- **Cause:** Unknown transactions are no vertices, and the exact check had silent bounds and no atomic models. A reinserting transaction
  counted as read committed, and under `repeatable-read` every delete could miss its row.
- **Fix:** `Omissions` lists the further searches, each of which gives exit code 3. It checks reinserting transactions again at their own
  level. `InvalidParts` searches 16 transactions, unknown ones included, around each that a guessed execution does not explain, on keys
  with any number of accesses. From snapshot isolation up, a read that may have found an unknown delete needs
  [a complete execution](bug-concurrent-deletes.md).
- **Open:** an anomaly that needs a case analysis of more than 16 transactions. Exit code 3 for every history without a complete execution
  was tried and rejected: the search for one is incomplete, so correct engines got it.
- **Test:** `SearchBoundTest`, with one expected failure; `EmbeddedHistoryTest`; `ModelImplicationTest`; `CorrectDatabaseTest`
- **Cost:** `check` also guesses an execution for a history of registers, and searches near each read of an unknown commit.
