# The sandbox takes an endless loop with a counter for an unsupported target

- **Found by:** an independent model tester, with a race whose symptom is `while (!valid) ++retries;` under a lock.
- **Symptom:** The preemption reaches the loop, but the run ends as unsupported. `auto` repeats it natively, where the race does not occur, and stays native.
  The campaign exits 0 with a note about the sandbox. A `replay` that reached such a loop had not ended after 170 s.
- **Cause:** A loop whose registers never repeat [may be a finite computation](sandbox-spin-loops.md), so it is not reported.
- **Left to try:** Remove the yield point again, and report a hang once the loop has used `statement_timeout` of CPU time while no other thread could run.
- **Test:** `SandboxReplayTest.endlessLoopWithACounterIsHang` is expected to fail.
