# core-24: An offline run could not be ended

- **Found by** an independent model tester of the coordinator and the worker.
- **Symptom.** It kept its slot after its campaign was cancelled.
- **Cause.** The worker did not register runs without a lease.
- **Fix.** The next heartbeat reply ends them, and their campaign's drain waits until their results are sent.
- **Test.** `RestoreTest.offlineRunDelaysItsDrainAndEndsAtTheFirstHeartbeatReply`.
