# A Java launcher with another name lost the agent

- **Found by:** A model review of [the restored agent](bug-java-tool-options-hides-races.md).
- **Symptom:** With `bin/java` renamed and `JAVA_TOOL_OPTIONS` removed by the start script, a JVM had no locations, and its races passed.
- **Cause:** Only a program named `java` got the agent as an argument.
- **Fix:** A program in a runtime image is the launcher if it calls `JLI_Launch` under the name `java`. Of the programs of JDK 17 and 25, only `java` does. Seeds of formats 4 and 5 keep the old rule.
- **Test:** `LanguagePreemptionTest.renamedLauncherWhoseStartScriptRemovesItsOptionsHasSites`, `toolOfAJdkGetsNoArgumentOfTheLauncher`
- **Cost:** A read of at most 64 KiB at the `execve` of such a program.
- A program that creates its JVM through JNI takes no such argument, and has [its own fix](bug-embedded-jvm-hides-races.md).
