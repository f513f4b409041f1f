# sanitizer-diagnostic-as-report: a harmless start-up warning counted as a failure

- **Symptom:** "WARNING: ThreadSanitizer: memory layout is incompatible ..." was a report, so a correct build would fail.
- **Cause:** Every line with the tool's prefix started a report.
- **Fix:** The first line must have the form of a report: `(pid=N)` for ThreadSanitizer, as in the format string of GCC's libtsan, and
  `use-of-uninitialized-value` for MemorySanitizer. A list of harmless texts would be incomplete with each new version.
- **Test:** `CrashScannerTest.ordinaryLineIsNoReport` and `uninitializedValueIsAReport`. Their lines are written out, not captured from a runtime.
