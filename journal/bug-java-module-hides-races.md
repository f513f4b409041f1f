# No race was found in a JVM that starts with `--module`

**Found by** an independent model tester.

**Symptom.** The same classes failed with `-cp`, and passed with `-m`.

**Cause.** The JVM had not resolved `jdk.unsupported`, so the agent lacked `sun.misc.Unsafe` and added no sites.

**Fix.** `AgentLauncher` loads that module before the agent is initialized, with the call by which the JVM loads the modules of its own agents.

**Rejected.** `--add-modules` in `JAVA_TOOL_OPTIONS` ends the start of Java 8 and of an image without the module. `jdk.internal.misc.Unsafe` has other signatures in each release.

**Test.** `LanguagePreemptionTest.mainModuleThatRequiresOnlyTheBaseModuleHasSites`.

**Cost.** A JVM with the agent loads one more class. That can change the execution of a stored case, which is then replayed under other seeds, as on a rebuilt target.

**Open.** A jlink image without `java.instrument` or `jdk.unsupported` cannot run the agent: `runtimeWithoutTheAgentsModulesHasSites`.

A tester of this fix found that it ended the start of a JVM with a security manager. The launcher now leaves such a JVM without sites, as before
(`LanguagePreemptionTest.jvmWithASecurityManagerStarts`).
