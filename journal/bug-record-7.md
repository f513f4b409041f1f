# record-7: A stalled reply blocked its caller for ever (also core-23)

- **Found by** two independent model testers.
- **Symptom.** `submit --wait` never ended, and a worker never finished a bundle download.
- **Cause.** The HTTP client's timeout ends with the headers.
- **Fix.** The transport abandons a body that makes no progress for 30 s, and repeats the call. Probes of replicas are bounded as a whole.
- **Test.** `LeaderTransportTest.stalledBodyIsRequestedAgain`.
