# sandbox-1: a crash handler hid a segmentation fault

- **Found by:** An independent model tester.
- **Symptom:** A race gave SIGSEGV, the handler made a call that the sandbox lacks, and the campaign passed natively.
- **Cause:** The unsupported call was an error of the sandbox, whatever preceded it.
- **Fix:** A thread is in the handler of a SIGSEGV or SIGBUS if the signal's frame is on its stack, and the signal is blocked or has `SA_NODEFER`. An unsupported call of that thread, or of another process of its node, ends the node with the signal.
  The delivery alone proves nothing, because the JVM and Go handle such signals routinely.
- **Test:** `MemoryFaultTest.faultOfAnyProcessIsAnOrdinaryCrashAfterAPause` and `faultThatItsHandlerRepairsIsNoFailure`
- **Cost:** One ptrace stop for each return from a handler, not timed. It is no scheduling point.
- **First attempt:** The blocked signal alone. An independent model tester showed a handler with `SA_NODEFER` that passed, and a correct server that repaired a fault and later exited with all signals blocked.
  Counting SIGILL as a memory fault also accused a server that stops with a trap after a disk error.
  The same tester hid an assertion behind a handler of SIGABRT, and a sanitizer's report behind a later unsupported call. Both now end the run as its failure.
- **Second attempt:** A search of 64 KiB of stack for the frame. An independent model tester showed a handler with a larger buffer that passed, and a correct exit that was a crash because an uninitialized buffer
  kept the frame of a returned `SA_NODEFER` handler. The search now covers 8 MiB, and `rt_sigreturn` clears the fault (`faultAfterADiskErrorIsCrash`, `deliberateExitAfterADiskErrorIsCounted`).
  An `SA_NODEFER` handler that leaves with `siglongjmp` can still leave a stale frame.
