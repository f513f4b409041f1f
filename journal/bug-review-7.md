# The proxy never ended beside a statement that always yields

- **Found by:** an independent model tester who reviewed the fixes
- **Symptom:** After SIGTERM it ran for ever.
- **Cause:** It resumed the paused statement of a disconnected client without a bound.
- **Fix:** After 1,000 such requests it closes the session, and records the disconnect.
- **Test:** `ProxyVerdictIT.signalEndsRunWithStatementThatAlwaysYields`
- **Cost:** None.
