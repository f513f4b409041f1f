# clients-30: a webhook's reply stops its retries or exhausts the heap (also core-22)

**Found by.** An independent model tester of the clients and the HTTP API.

**Symptom.** A receiver that stalled after its headers got no further attempt. A Teams reply of 2 GiB ended two leaders.

**Cause.** The request's timeout ends at the headers, and the body had no limit.

**Fix.** `BodyPrefix` keeps 8 KiB and abandons the body after 5 s. The status still decides whether the call is repeated.

**Tests.** `WebhookReplyTest`.
