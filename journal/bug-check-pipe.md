# `check` could not read from a pipe

- **Found by:** a model tester of the checker's fixes.
- **Symptom:** `check <(cat FILE)` failed with "Illegal seek".
- **Cause:** The buffer calls `available()`, for which the JDK's stream of a file asks for its position.
- **Fix:** `HistoryFiles` answers that call itself.
- **Test:** `JepsenReaderTest.readsFromAPipe`.
