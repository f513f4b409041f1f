# A sanitizer's report in a shared log passed with two workers

- **Found by:** An independent model tester.
- **Symptom:** A UBSan build that overflows in every run, and appends its standard error to one file, exited with 0 on two workers and with 1 on one.
- **Cause:** `OutsideOutput` identified a build by the random marker of its launcher, so another worker's instance was a foreign writer. The report was dropped and not counted.
- **Fix:** Each native command also gets a marker of its build id, as a variable and as the soft `RLIMIT_LOCKS`, which survives a server that overwrites its environment.
  A report in a file that another build or program really shares is counted as excused.
- **Rejected:** Putting the build into the 12 digits of the launcher's marker. Two launchers with equal digits would kill each other's processes.
- **Test:** `CrashReportTest.reportInALogThatAnotherWorkerSharesIsFailureOrCounted`
- **Cost:** A native target has one more variable, and a changed soft `RLIMIT_LOCKS`.
