# jvm-endless-loop: an endless loop of a JVM is an error of the sandbox (open)

- **Found by:** An independent model tester.
- **Symptom:** A race makes a list cyclic, and a commit walks it forever. The run ends with "more than 4 spin loops in java[generated]" instead of a hang. `auto` repeats it natively, where the race is rare.
- **Cause:** A yield point in generated code takes one of four debug registers. The loop presumably needs more because it passes through the interpreter and both compilers.
- **Why it stays:** No fix was built. To reuse a register would make the set of points depend on when each was learned, which a replay does not record.
- **Test:** `SpinTest.endlessLoopOfAJvmLetsTheTimePass` is expected to fail.
