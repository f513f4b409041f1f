# A start-up warning with the text of ENOSPC excused every crash after a restart

- **Found by:** An independent model tester of the clients.
- **Symptom:** A target that warns `inotify_add_watch: No space left on device` at each start got exit code 3, with a full disk as the cause, for a real crash.
- **Cause:** `Instance.hasNewDiskFullLine` discounted the harmless lines only once.
- **Fix:** It discounts them in the output of each start, whatever their numbers.
- **Test:** `RestartWarningTest`
- **Cost:** None.
