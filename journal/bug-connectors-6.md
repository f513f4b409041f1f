# An exported script slept through virtual hours

- **Found by:** an independent model tester.
- **Symptom:** The Python script of a sandboxed timer case had `sleep=6144.0`.
- **Cause:** A case that fails under every seed counted as plain, whatever its sleeps.
- **Fix:** A sandboxed case whose sleeps total over 10 s calls `isofarm replay`. The Java program already refuses a seed step.
- **Test:** `PythonScriptTest.sandboxedCaseWithALongVirtualSleepDoesNotSleepInRealTime`.
- **Cost:** Such an exported script needs isofarm installed.
