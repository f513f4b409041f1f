# embedded-jvm-hides-races: a JVM that a program creates through JNI lost the agent

- **Found by:** A model review of [the restored agent](bug-java-tool-options-hides-races.md).
- **Symptom:** If a start script removed `JAVA_TOOL_OPTIONS`, the JVM of a program such as `jsvc` or a launcher of `jpackage` had no locations, and its races passed.
- **Cause:** The sandbox restored its option only as an argument of the launcher `java`.
- **Fix:** If a program outside a runtime image starts without the option and maps `libjvm.so`, a breakpoint at `JNI_CreateJavaVM` passes a copy of its options with the agent's. Seeds of formats 4 and 5 keep the old rule.
- **Test:** `LanguagePreemptionTest.embeddedJvmWhoseStartScriptRemovesItsOptionsHasSites`, `jpackageImageWithoutTheAgentModuleHasSitesWithoutTheVariable`
- **Cost:** In starts with the agent, one more read of the environment at each `execve`. Such a JVM now pays for the agent like any other.

| option | judgement |
| --- | --- |
| Restore the variable at `execve` | The runtime is unknown then, and an image without `java.instrument` would no longer start. The JVM would also print the variable. |
| Change the environment when `libjvm.so` is mapped | The C library may have copied it by then. |
| Extend the arguments of `JNI_CreateJavaVM` | Chosen. The library's path names the runtime, and the arguments show a security manager. |

**Open:** a program that itself removes the variable before it creates its JVM, since only the environment at `execve` is read. `embeddedJvmWhoseProgramClearsItsEnvironmentHasSites` is expected to fail.
The same holds for a program in a runtime's `bin` that is not its launcher. Those are left alone because a script may parse the output of a tool of the JDK.
