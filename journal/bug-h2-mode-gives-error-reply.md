# The H2 adapter's own syntax was blamed on H2

- **Found by:** An independent model tester.
- **Symptom:** With `settings: {MODE: Oracle}`, a limited scan gave an `error-reply` and exit code 1.
- **Cause:** The adapter wrote `LIMIT`, which that mode refuses.
- **Fix:** H2 gets the standard's `FETCH FIRST n ROWS ONLY`.
- **Test:** `SqlSettingsIT.h2ModeThatRefusesLimitServesALimitedScan`. The tester's seed now passes.
- **Cost:** None. The SQL of H2's limited scans changes in new cases.
