# clients-10: unfinished login forms hold every server thread

**Found by.** An independent model tester of the clients and the HTTP API.

**Symptom.** With 270 such connections, which need no token, heartbeats got no answer.

**Cause.** The form was read on a server thread before any check.

**Fix.** `SmallBodyHandler` receives bodies, and sends replies, of up to 32 KiB without a thread. A larger form needs a triage
session, and all forms pass the admission limit. Admission alone was rejected: 48 connections would have locked out the dashboard.

**Tests.** `HttpRobustnessTest.unfinishedFormsWithoutATokenHoldNoThread` and `clientWithoutATokenThatStopsReadingHoldsNoThread`.
