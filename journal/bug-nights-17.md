# `group --out` discarded an undelivered webhook call (nights-17)

- Found by: an independent model tester of sequences of nights.
- Symptom: a call that `run` could not deliver was never repeated after an edit of a group.
- Cause: the edit starts the replicas without the URL, and `WebhookSender` dismissed every call that had none.
- Fix: the call stays in the outbox. No cost.
- Test: `GroupEvidenceTest.leaderWithoutTheWebhookUrlKeepsTheCall`.
