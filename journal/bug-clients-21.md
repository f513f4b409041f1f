# clients-21: HEAD always gets 200

**Found by.** An independent model tester of the clients and the HTTP API.

**Symptom.** `HEAD /health/ready` got 200 from a replica without a leader.

**Cause.** Javalin answers `HEAD` itself unless it has a handler.

**Fix.** The handlers of the API and the dashboard serve `HEAD` too.

**Tests.** `HttpRobustnessTest.headHasTheStatusOfGet`.
