# A client that deletes lists got exit code 2 (also X11)

- **Found by:** an independent model tester of the clients
- **Symptom:** `proxy` blamed repeated values on a correct target.
- **Cause:** The checker tried one order for a deleted list, and each omission had that message.
- **Fix:** `GuessedExecution` also tries the order of the replies, with snapshots. A remaining omission exits 3, as in `check`,
  and 2 only if a value was repeated.
- **Test:** `SearchBoundTest`
