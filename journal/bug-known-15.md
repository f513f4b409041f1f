# check passed invalid histories

- **Found by:** the checker's oracle test
- **Symptom:** Up to 23% of small invalid histories had no proof, and many of them exit code 0.
- **Cause:** Unknown transactions are no vertices, and the exact check had silent bounds and no atomic models.
- **Fix:** Partial. `Omissions` lists the further searches, each of which gives exit code 3. Still open: a transaction that
  inserts a key after a concurrent insert and delete is checked only as read committed, since no rule can excuse one key of it;
  and beyond 16 transactions, an anomaly that needs a long case analysis or an unread unknown write. Exit code 3 for every history
  without a complete execution was rejected, because correct engines with unknown outcomes would get it.
- **Test:** `SearchBoundTest`, with one expected failure; `ModelImplicationTest`; `CorrectDatabaseTest`
