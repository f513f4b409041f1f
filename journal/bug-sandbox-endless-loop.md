# The sandbox took an endless loop with a counter for an unsupported target

- **Found by:** an independent model tester, with a race whose symptom is `while (!valid) ++retries;` under a lock.
- **Symptom:** The preemption reached the loop, but the run ended as unsupported. `auto` continued natively, where the race does not occur, and exited 0.
- **Cause:** A loop whose registers never repeat [may be a finite computation](sandbox-spin-loops.md), so it was not reported.
- **Fix:** After 20,000 states the loop runs alone, without yield points and without virtual time. If it outlasts `statement_timeout` of CPU time, it is a spin
  that iterates once in 10 virtual ms, so a statement behind it hangs and a thread that it waits for can end it. The build's later instances know that loop at once.
- **Rejected:** Charging the CPU time to the virtual clock makes the trace depend on the host. Continuing after a loop that has ended would charge
  0.4 virtual seconds for each of its calls, and 25 of those are a false hang.
- **Also found:** The states were counted by `ByteBuffer.hashCode`, under which a counter needs 165,000 yields for 20,000 hashes. Those take 14 virtual seconds,
  so a finite computation could be a false hang. They are counted by CRC-32C now.
- **Tests:** `SandboxReplayTest.endlessLoopWithACounterIsHang`, and `SpinTest`.
