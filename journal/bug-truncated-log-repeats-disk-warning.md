# A start-up warning hid a crash once the log was truncated

- **Found by:** An independent model tester who reviewed the fixes.
- **Symptom:** With 32 KB of output at each start, a harmless "No space left on device" turned a crash at a restart into exit code 3.
- **Cause:** `Instance.hasNewDiskFullLine` took the log before the first restart note for the first start, and compared its lines exactly. The tail had dropped that note.
- **Fix:** After any restart, all lines are compared without their numbers.
- **Test:** `RestartWarningTest.repeatedWarningInATruncatedLogDoesNotExplainACrash`
