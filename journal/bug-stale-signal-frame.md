# A deliberate exit after a `siglongjmp` was a crash

- **Found by:** an independent model tester.
- **Symptom:** A handler with `SA_NODEFER` left by `siglongjmp`. The later exit of a function with an uninitialized buffer counted as that memory fault.
- **Cause:** Neither `rt_sigreturn` nor the signal mask shows the end of such a handler, and [the search of the stack](bug-sandbox-1.md) found its old frame.
- **Fix:** Each intercepted call of the thread repeats that search, and forgets the fault once the frame is not above the stack pointer.
- **Test:** `MemoryFaultTest.deliberateExitAfterADiskErrorIsCounted` with the key `jump`; `faultAfterADiskErrorIsCrash` with `nodefer` for the other side.
- **What failed:** The first test passed without the fix, because the lazy binding of a first call overwrote the frame.
- **Left:** A thread that makes no intercepted call between the jump and that buffer still looks as if it were in its handler.
