# The webhook gave up after 13 attempts (X17)

- Found by: a model that compared the promises of the manual.
- Symptom: a receiver that was down for over an hour never got its calls, although delivery is at least once.
- Cause: `WebhookSender` dismissed a call after its last attempt.
- Fix: it retries without a limit, every 17 minutes at the slowest. Cost: a wrong URL logs a warning at that interval for each group.
- Test: `WebhookRetryTest`.
