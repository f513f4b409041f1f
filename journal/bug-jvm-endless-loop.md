# jvm-endless-loop: an endless loop of a JVM was an error of the sandbox

- **Found by:** An independent model tester.
- **Symptom:** A race makes a list cyclic, and a commit walks it forever. The run ended with "more than 4 spin loops in java[generated]" instead of a hang. `auto` repeated it natively, where the race is rare.
- **Cause:** A yield point in generated code takes one of four debug registers, and kept it for the whole run. A log showed five points for the one loop: the interpreter, two pieces of compiled code,
  and 3 virtual seconds later the same two instructions at new addresses. The JVM had compiled the loop again, so the older points were dead.
- **Fix:** A new point evicts the oldest one of its program. With the agent, three remain, because four also took the register of its watchpoint, and so disabled every Java site.
  After 32 evictions the old error ends the run: five loops at once would evict each other forever.
- **Test:** `SpinTest.loopThatMovesInGeneratedCodeKeepsItsNewestYieldPoints`, `moreConcurrentGeneratedLoopsThanDebugRegistersAreAnError`. The tester's run now reports the hang, and a replay reproduces it.
- **Cost:** That run takes about a minute at a load average of 250. Its replay took 110 s. A program with exactly four loops in generated code, concurrent or in turn, is now unsupported in runs with preemptions.
  A second model tester showed that with `-Xcomp`. The fix stays, because without that flag stores with two or three loops went from exit code 2 to 0.

Two wrong guesses had kept it open. Eviction was thought to break replays, but a run that learns a point already has no trace hash, and a replay learns its points again.
And `endlessLoopOfAJvmLetsTheTimePass` did not show this bug. Its loop needs two points, and it failed only because it gave the sandbox no CPU limit for a loop with a counter. It now gives one, as every campaign does.
That tester found the new form less strict, so the old one stays as an expected failure. Only the two tests in C cover the eviction.
