# check passed invalid histories

- **Found by:** the checker's oracle test
- **Symptom:** Up to 23% of small invalid histories had no proof, and many of them exit code 0. So had a write skew of a transaction that
  reinserts a key, half of an unknown delete after 16 unrelated transactions, and a write skew of blind deletes under `repeatable-read`.
- **Cause:** Unknown transactions are no vertices, and the exact check had silent bounds and no atomic models. A reinserting transaction
  counted as read committed, and under `repeatable-read` every delete could miss its row.
- **Fix:** `Omissions` lists the further searches, each of which gives exit code 3. It checks reinserting transactions again at their own
  level. A search of 16 transactions around each unexplained one still missed case analyses over long cycles, and stopped after 512 parts.
  `ExecutionSearch` replaces it. It tests every read and write conflict of the history against one order of events, and `PrecedenceSolver`
  repairs each violation, with learned nogoods. No order, or an exceeded step limit, gives exit code 3.
  From snapshot isolation up, a read that may have found an unknown delete needs
  [a complete execution](bug-concurrent-deletes.md).
- **Test:** `SearchBoundTest`; `EmbeddedHistoryTest`; `ModelImplicationTest`; `CorrectDatabaseTest`
- **Cost:** `check` also guesses an execution for a history of registers, and searches for one if the guess fails. That added up to 3 s for 100,000 operations.
