# `replay --attach` called a sanitizer's report absent

- **Found by:** An independent model tester.
- **Symptom:** It exited with 0 while the attached server printed the report of UBSan.
- **Cause:** isofarm cannot read that server's output, and the rule for absence ignored the kind of crash.
- **Fix:** Such a replay exits with 3. So does one of a crash during a start.
- **Test:** `ReplayIT.attachedServerCannotShowTheAbsenceOfASanitizerReport`
- **Cost:** `replay --attach` can no longer show that such a crash is fixed.
