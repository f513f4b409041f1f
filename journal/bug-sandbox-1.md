# sandbox-1: a crash handler hid a segmentation fault

- **Found by:** An independent model tester.
- **Symptom:** A race gave SIGSEGV, the handler made a call that the sandbox lacks, and the campaign passed natively.
- **Cause:** The unsupported call was an error of the sandbox, whatever preceded it.
- **Fix:** A thread that has had SIGSEGV or SIGBUS and still blocks it is in its handler. An unsupported call of that thread, or of another process of its node, ends the node with the signal.
  The delivery alone proves nothing, because the JVM and Go handle such signals routinely.
- **Test:** `MemoryFaultTest.faultOfAnyProcessIsAnOrdinaryCrashAfterAPause` and `faultThatItsHandlerRepairsIsNoFailure`
- **Cost:** None. A handler with `SA_NODEFER` is not recognized.
