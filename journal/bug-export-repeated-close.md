# export-repeated-close: the Python script failed on a repeated case that closes a connection

- **Symptom:** The script exited 3 with "Bad file descriptor" on the broken build.
- **Cause:** It sent `ROLLBACK` on the closed socket between repetitions. It also judged only the last repetition of each run, so it missed
  a repeated `-UNKNOWN` too.
- **Fix:** Closed connections are replaced after each repetition. `outcome_rates.py` pools the outcomes of all runs and applies the limits of
  `UnknownOutcomeRates`. An outage counts once, and a statement after 0.1 s of idle time does not count. An outcome that occurs in most
  repetitions of most runs is a reproduction too.
- **Rejected:** Exit 1 at the first closed connection would accuse a server with a tolerated rate. The script cannot call the Java class,
  so the limits exist twice.
- **Test:** `PythonVerdictTest.repeatedUnknownOutcomeIsJudgedByItsRate`. A correct build exits 3, as for every repeated case.
