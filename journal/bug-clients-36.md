# Further wrong exit codes of exported programs (also known bug 23)

- **Found by:** an independent model tester of the clients, whose details were lost; these cases come from a review of the
  exports
- **Symptom:** Python exited 0 if an unrelated lock wait preceded the trigger, and counted runs with a problem as evidence.
  It exited 1 on a correct server that lacked a feature or level, refused work at a limit, or held the keys of an earlier
  execution, and 3 on one that reports row counts. Java exited 0 if an uncited result differed and after one run of a flaky
  case. It exited 1 for a crash case with equal results, for a lock wait in a hang case, and for a value of over 64 KiB,
  which did not compile.
- **Cause:** Both programs took a difference from the recording for absence, and an error or equal results for a
  reproduction.
- **Fix:** Both run the whole schedule despite lock waits, compare only the results that `ReproductionCriteria` selects, and
  exit 3 for what they cannot run or judge. From reading the code, without a test: the script compares row counts, does not
  blame a follower's refusal or a killed first node, and keeps its marker out of scanned ranges. The `sql` and `spec` exports
  give no verdict, and are unchanged. Races, batches, leaders, and disk and clock steps still never give exit code 0.
- **Test:** `PythonVerdictTest`, `JavaExportIT`
- **Cost:** A run with a lock wait takes longer.
