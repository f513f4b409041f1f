# version-check-never-starts: a script that parses `java -version` never started

- **Found by:** An independent model tester.
- **Symptom:** A correct JVM server exited with 3 under default settings. Its script read the major version from "Picked up JAVA_TOOL_OPTIONS: ...".
- **Cause:** isofarm passes the temporary directory and its agent in that variable, and each JVM confirms it in its first line.
- **Fix:** If a command has never started and ends with a plain exit, `JavaOptionsControl` starts it without the variable. If that succeeds, and five more starts with it fail, the variable stays removed.
  The sandbox then passes its agent as an argument. The decision is made separately for native starts and for sandboxed ones with and without the agent, since their options differ.
- **Test:** `StartCrashTest.scriptThatParsesTheFirstLineOfTheJavaVersionStarts` and `failedFirstStartsDoNotRemoveTheJavaOptions`. A default campaign on a Java 25 server with such a script exited with 3 before, and fuzzes now.
- **Cost:** For such a script, one further start and six failed ones for each kind of start and each process. Its JVM uses the machine's `/tmp`, and writes a crash log to its working directory, as with the former workaround.
  A command that never starts makes one more attempt for each failed one. A target that starts at once is not affected, so stored cases execute as before.

| option | judgement |
| --- | --- |
| Another variable | `_JAVA_OPTIONS` and `JDK_JAVA_OPTIONS` print a notice too. |
| A wrapper named `java` on `PATH` | Misses `$JAVA_HOME/bin/java`, and misleads scripts that derive `JAVA_HOME` from `PATH`. |
| Arguments instead of the variable at each `execve` | Only the sandbox sees that call, and stored cases would execute differently. |
| Never set the variable natively | A DuckDB target left 11 GB in `/tmp` in 90 s without it. |
| Remove it after one failed start | A build that fails in some starts would lose the variable on some workers, and their replays would differ. |

**Open.** A script that misreads the version but starts anyway, for example with other options, keeps the variable.

## A second cause

The first version passed its test on Java 17, but a campaign on Java 25 fell back to native runs. There the agent's use of `sun.misc.Unsafe` prints a warning before the version.
That also broke scripts that unset the variable themselves. A JVM whose last argument is `-version` or `--version` now gets no restored agent (`LanguagePreemptionTest.jvmThatOnlyPrintsItsVersionGetsNoRestoredAgent`).
