# A restored Java agent broke a start script's version check

- **Found by:** An independent model tester, minutes after [the fix that caused it](bug-java-tool-options-hides-races.md).
- **Symptom:** A script that unsets `JAVA_TOOL_OPTIONS` and parses the first line of `java -version` no longer started in the sandbox.
- **Cause:** The sandbox restored the variable at each `execve` of `java`, and a JVM prints "Picked up JAVA_TOOL_OPTIONS" before anything else.
- **Fix:** The agent's option becomes the first argument instead, which prints nothing. The environment stays as the script left it.
- **Rejected:** Skipping `-version`. A script can parse the output of any JVM, such as a helper that computes its options.
- **Test:** `LanguagePreemptionTest.restoredOptionAddsNothingToTheOutputOfAJvm`, `securedJvmWhoseStartScriptRemovesItsOptionsHasSites`
- **Also:** a script that keeps the variable got the notice too, which is [another bug](bug-version-check-never-starts.md).
- **Cost:** A sandboxed JVM whose script replaces the variable sees one more argument.
