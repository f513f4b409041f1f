# pg-commit-prepared-aborted: a committed transaction was reported as aborted

- **Found by:** an independent model tester of the clients and connectors.
- **Symptom:** With `statement_timeout`, `log_min_duration_statement` and a slow sync, correct PostgreSQL got an aborted read.
- **Cause:** The server raises a pending timeout after `COMMIT PREPARED` has taken effect, and the adapter took every timeout for an abort.
- **Fix:** After an error of `COMMIT PREPARED` the adapter sends `ROLLBACK PREPARED`. If that finds no transaction after a timeout, it has committed.
  By the server's source, a plain `COMMIT` and `PREPARE TRANSACTION` have the same, much shorter window, so their cancellation gives `-CLOSED`.
- **Test:** `PreparedTransactionIT.replyAgreesWithTheOutcomeOfACommitThatTimedOut` and `cancelledPreparationHasAnUnknownOutcome`.
