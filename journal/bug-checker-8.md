# An anomaly on a key that was often deleted passed

- **Found by:** an independent model tester of the checker
- **Symptom:** A lost update on a lock row passed `strict-serializable` after seven uses of the row.
- **Cause:** The proof needed every delete of the key. The exact check silently dropped proofs of over 8 transactions, and keys
  with over 64 accesses.
- **Fix:** With real-time order, a nil read gets edges to the writers that begin after each delete that can explain it
  (`TimedCycles`). Under other models `check` exits 3 unless a guessed execution or a complete search explains the read
  (`UndecidedKeys`). Cost: checks of 25 stand-in histories took about 30% longer. All of them exit 0, where 12 had exited 3.
- **Test:** `SearchBoundTest`
