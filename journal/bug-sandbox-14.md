# A long recovery was taken for a spin

**Found by** an independent model tester.

**Symptom.** A recovery that computes for 5 s without a system call became a hang in the sandbox, with `statement_timeout: 1s`. Native runs passed.

**Cause.** `EndlessLoops` called a loop a spin once it outlasted `statement_timeout`, although a start may take `start_timeout`.

**Fix.** Until a node has served a client, the limit is `start_timeout`. A computation that ends within it is an error of the sandbox, so the run is repeated natively. A real spin with a counter during a start now costs up to `start_timeout` of CPU time, once for each build and worker. A node that answers first and recovers later still has the shorter limit.

**Test.** `SpinTest.computationThatEndsWithinTheLimitIsNoSpin`, before and after readiness.
