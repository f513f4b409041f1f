# A deliberate exit after a `siglongjmp` was a crash

- **Found by:** an independent model tester.
- **Symptom:** A handler with `SA_NODEFER` left by `siglongjmp`. The later exit of a function with an uninitialized buffer counted as that memory fault.
- **Cause:** Neither `rt_sigreturn` nor the signal mask shows the end of such a handler, and [the search of the stack](bug-sandbox-1.md) found its old frame.
- **Fix:** Each intercepted call of the thread repeats that search, and forgets the fault once the frame is not above the stack pointer.
- **Test:** `MemoryFaultTest.deliberateExitAfterADiskErrorIsCounted` with the key `jump`; `faultAfterADiskErrorIsCrash` with `nodefer` for the other side.
- **What failed:** The first test passed without the fix, because the lazy binding of a first call overwrote the frame.
- **Second fix:** A thread may make no call between the jump and the buffer. At its exit, the stack is now unwound. The return address of a live handler is the first word of its signal frame, so a function
  whose frame spans that word proves the signal frame stale. If the unwinding fails, as without call frame information, the exit still counts as the fault.
- **Wrong test:** `deliberateExitDirectlyAfterAJumpIsCounted` had failed as expected only because the test's parser rejects a key with hyphens. It now uses the key `jumpexit`.
- **Cost:** After a handled fault, each intercepted call of that thread searches its stack until the fault is forgotten. It was not timed.
