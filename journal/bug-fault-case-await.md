# fault-case-await: `FaultCaseIT` required a step that a correct case can lack

- **Found by:** a run of CI.
- **Symptom:** `recoveryBugBecomesAMinimalCaseWithOneKill` failed now and then, because the case had no `await node 1`. The same happened in
  1 of 5 runs on b1b6e925.
- **Cause:** A run's read can precede its await step. The case then waits in `connect`; it reproduced in 20 of 20 replays, and its script
  exited 1 on the broken engine and 0 on the correct one.
- **Fix:** The test requires `await-recovery` or `connect` after the start. Its other assertions, seed and workload are unchanged.
- **Test:** that test.
