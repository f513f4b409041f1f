# A race sent `PING` to a suspended thread

- **Found by:** A model that read the code.
- **Symptom:** On an event loop that sometimes closes the connection of a race's outer statement, the run ended with an internal error after `statement_timeout`.
- **Cause:** A lost connection is followed by a health check. The thread was resumed first only if an inner statement had been released.
- **Fix:** Every health check resumes it.
- **Test:** `BlockRunnerTest`.
