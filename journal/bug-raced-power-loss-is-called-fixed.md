# A power-loss bug is called fixed after harmless writes are added

- **Found by** an independent model tester.
- **Showed as:** a build kept the bug, and wrote and synced 20 more pages before it. The retest said `fixed`, and `replay` failed in 0 of 20 runs.
- **Cause:** the case has its power loss right after a raced `COMMIT`, without a count of calls, and `CallSweep` varies only faults that have one. A sibling case with a count was moved correctly.
- **Not fixed,** and not attempted. A retest could also try such a fault after each output of the raced statement.
- **Test:** `CallSweepTest.powerLossDuringARacedCommitIsTriedAtItsCalls`, which is expected to fail.
- **Cost:** none, since nothing has changed.
