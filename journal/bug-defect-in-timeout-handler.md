# A defect in a timeout's handler was taken for a watchdog

- **Found by:** An independent model tester, with a store that fails an assertion about `timeout_count` after a pause.
- **Symptom:** A panic in `handleTimeout`, or a null pointer in a field `lease`, ended the run without a failure, so the campaign passed.
- **Cause:** The [rule](delayed-fault-effects.md#an-exit) searched the whole summary of the crash for the words of an expiry. A pause runs exactly the code that has such names.
- **Fix:** An error of a language runtime is always a crash, as SIGSEGV is. Otherwise only the message can name an expiry, and a function counts only if it is
  named after a watchdog or fencing.
- **Rejected:** Treating "corrupt" or a failed assertion as a defect in spite of an expiry. Watchdogs say that they exit "to prevent corruption", and some end by an assertion.
  So the assertion about `timeout_count` is still excused.
- **Test:** `DelayedFaultEffectTest.exitAfterAPauseIsCrashOfItsOwnKind`, since [every such exit is a crash](bug-silent-exit-after-pause.md).
