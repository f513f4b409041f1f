# A wait for isofarm's own idle transaction was a hang (also known bug 33)

- **Found by:** An independent model tester of the connectors and fault injection.
- **Symptom:** PostgreSQL "did not answer MAINTAIN" after a fault. `DEFERRABLE` readers could wait in the same way.
- **Cause:** After an outage, `Load` waited for the side rounds while the main rounds stayed idle with their locks, and the reverse.
- **Fix:** Each side advances the other before it waits for a reply.
- **Test:** `FaultSourceTest.neverWaitsForReplyWhileOwnTransactionIsIdle`.
