# limits-3: a build that aborted in 30% of its starts passed

- **Found by:** An independent model tester.
- **Symptom:** No file of the report mentioned a failed start.
- **Cause:** `StartRetries` repeated every failed start, and only logged it.
- **Fix:** The instance that finally starts carries the [crashes before it](excused-failures.md#a-crash-during-a-start), and its run reports them. Every repeated start is counted.
- **Test:** `StartCrashTest`
- **First attempt:** An independent model tester showed that the instance of the set-up check lost its crash, and that a harmless "Address already in use" hid every abort.
  The next native run now reports the first of each crash, and the message counts only if the start that succeeded lacks it.
- **Second attempt:** Only the last 15 log lines were searched for that message, so a long stack trace made a taken port a crash. The whole log is searched again (`bindErrorBeforeALongStackTraceIsNoCrash`).
- **Cost:** A start that ends with a plain exit code and no crash report, or that times out, is still only counted.
