# A Java target could not be muted beside another JVM

- **Found by:** An independent model tester, as admin-3 and vanished-file-ends-run.
- **Symptom:** `group mute` exited 2 with "not stored". In 1 of 90 starts, `run` exited 3 with a `NoSuchFileException`.
- **Cause:** A starting JVM opens the `hsperfdata` files of the user's other JVMs. They were pinned, kept changing, and vanished with their process.
  The check of their permissions threw an unchecked exception.
- **Fix:** Those files count as the state of the machine, like `/proc`. Another used file that vanishes during the recording leaves the build
  unstored, with the usual note.
- **Test:** `FileKindsTest.countersOfAnotherJvmAreNoFilesOfABuild`.
- **Cost:** None.
