# The proxy offered features that the campaign disables

**Found by** an independent model tester.

**Symptom.** A client that obeys `FEATURES` deleted rows on PostgreSQL at `repeatable-read`, and got the lost update that the manual calls intended.

**Cause.** The proxy forwarded the target's features, except for `waits` and `reset`.

**Fix.** It filters them by the same method as the generator, and omits `batch`, which it cannot serve.

**Test.** `ProxyIT.featuresOmitWhatTheCampaignDisablesAndTheProxyCannotServe`.

**Cost.** A client of the proxy no longer sees `batch` or a disabled feature.
