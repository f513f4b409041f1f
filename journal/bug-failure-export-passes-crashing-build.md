# The script of a `failures/N.json` passed the build that had failed

- **Found by** an independent model tester.
- **Showed as:** "not reproduced" and exit code 0 on the same binary, for a report of UBSan, and for a background thread that aborts 300 ms after a commit.
- **Cause:** that file has only the steps of one run. It has no cause and no count of replays, but its script claimed absence after 20 passes.
- **Fix:** the script exits with 3 unless the server fails, like that of a case with an unknown rate. The case of the same failure can show its fix.
- **Test:** `PythonScriptTest.failureScriptExitsWith1OnlyIfServerFails`, whose correct server had expected 0.
- **Cost:** such a script can no longer exit with 0.
