# An exported script took a crash during a start for a port problem

- **Found by:** A model review.
- **Symptom:** A server got SIGSEGV in one of its starts. The script printed "starting again without reserved ports" and exited with 0.
- **Cause:** Any exit before readiness was repeated once, because a server without `SO_REUSEADDR` cannot bind a reserved port.
- **Fix:** A fault's signal or an abort gives exit code 1 once a start has succeeded. In the first start, a fault's signal gives 3, and only an abort is still repeated, since a failed bind can end in one.
- **Test:** `PythonVerdictTest.crashDuringAStartIsNoPortProblem`
- **Cost:** A server that aborts when it has lost an unreserved port to another program now counts as crashed.
