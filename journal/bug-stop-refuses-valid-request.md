# A stopping leader called valid requests malformed

**Found by** an independent model tester.

**Symptom.** SIGTERM under load gave 400, "malformed request: 499". A worker quarantines a finding whose upload gets 400, although nobody observed that.

**Cause.** The error handler took every status below 500 for an invalid request, including that of an aborted one.

**Fix.** 499 and 408 are `unavailable`, so the client repeats the request.

**Test.** `JsonErrorHandlerTest`.

**Cost.** None.
