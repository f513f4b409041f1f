# redirected-reports: a sanitizer's report in a log file was missed

- **Found by:** A model developer.
- **Symptom:** A server that redirects its standard error to a file passed with reports of ThreadSanitizer or UBSan.
- **Cause:** Only the pipe of the started command was read.
- **Fix:** A native node's log also gets the files inside its own directory to which its processes have redirected their standard error when it becomes ready.
  A `log_path` for every target would also cover `/dev/null`, but would change the environment of every stored sandboxed case, and cost a directory listing for each statement.
- **Test:** `CrashReportTest.reportInARedirectedStandardErrorIsFailure`
- **Cost:** One `readlink` for each process of a start. Sandboxed runs and files elsewhere are still not read.
