# core-20: A restarting worker outvoted the correct clocks

- **Found by** an independent model tester of the coordinator and the worker.
- **Symptom.** Five starts of a worker whose clock was 9 hours ahead ended a campaign.
- **Cause.** Each start had a new id, and so a vote of its own.
- **Fix.** Readings are keyed by host name.
- **Test.** `RepeatedRequestTest.restartedWorkerWithAWrongClockHasOneVote`.
