# A disconnect from H2 raced with the next step

- **Found by:** A model developer, in the test suite.
- **Symptom:** `SqlAdapterIT.commitBeforeDisconnectIsAtomic` failed at times.
- **Cause:** `JdbcChannel` did not wait for the close, unlike the other channels. H2 aborts a `MERGE` that meets the commit which is still under way.
- **Fix:** It waits as they do. That wait is bounded, so the test also repeats a transaction that H2 aborted.
- **Test:** `JdbcChannelTest`.
