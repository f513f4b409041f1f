# The Python export of a sanitizer's case passed on the broken build

- **Found by:** An independent model tester.
- **Symptom:** For a report of UBSan, the script exited with 0 and `isofarm replay` with 1.
- **Cause:** The script sees a crash only as a lost connection, and never reads the server's output.
- **Fix:** The script of a report after which the server goes on, or of a crash during a start, calls `isofarm replay`. That of AddressSanitizer or MemorySanitizer still runs alone, but cannot show absence.
- **Test:** `PythonScriptTest.scriptShowsTheAbsenceOnlyOfACrashThatItsClientWouldSee`
- **Cost:** Such an exported script needs isofarm installed, or cannot show a fix.
