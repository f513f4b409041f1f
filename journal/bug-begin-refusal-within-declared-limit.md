# A `BEGIN` that was refused far below the declared limit passed

- **Found by** an independent model tester.
- **Showed as:** with `open_transactions: 64`, a build that refused every fourth open transaction exited with 0, and the report excused 5,268 errors.
- **Cause:** `LimitCheck` excused any error of `BEGIN` that names a limit, if another transaction was open. It never compared the declared number.
- **Fix:** with a declared `open_transactions`, the run's active and closed sessions must reach half of it, or half of a lower `connections`. Closed sessions count because a server may release them late.
  The factor leaves room for the server's own transactions, and for those of the previous run. The tester's build now exits with 1.
- **Open:** a second model tester declared 1,000. The probe of the sessions then runs, and silently lowers them to what the build accepts (`SetupCrashIT`, expected to fail).
- **A fix that was undone:** the probe left the sessions alone if a rollback on another connection let the refused transaction begin, which a limit on connections should not. Two further testers got false alarms from it.
  A pooler refuses only the first statement, and a server that frees a closed connection after 0.35 s passes that experiment by chance. Skipping the probe if `connections` is declared too was not tried.
- **Left:** without that key, such an error is still excused. Comparing it with the most transactions that the run has had open was rejected, because a server that limits its rate would be accused.
- **Test:** `BeginRefusalTest`.
- **Cost:** one pass over the sessions for each such error. A campaign that declares more than twice its real limit now fails.
