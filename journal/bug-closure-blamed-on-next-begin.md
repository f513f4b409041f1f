# closure-blamed-on-next-begin: race runs reported closed connections that the target had not closed

- **Found by:** An independent model tester.
- **Symptom:** A target that closes the connection at 3% of its commits had 2,060 closures at `BEGIN` in one run.
- **Cause:** After an unknown commit the driver refuses a reset. `RoutingDriver` had already forgotten which session had which connection, so the sessions after a `clear` step got the closed ones.
  The first guess, a session that the scenario reused after its closure, was wrong.
- **Fix:** The sessions are forgotten only after a successful reset. After one, a session can get any earlier connection, so all sleeps of the run count as its idle time.
- **Test:** `ErrorClassificationTest.sessionsKeepTheirConnectionsAfterARefusedReset`
- **Cost:** None.
