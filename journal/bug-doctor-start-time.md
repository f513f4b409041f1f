# `doctor` omitted the sleeps of a sandboxed start

- **Found by:** an independent model tester.
- **Symptom:** With `faults`, a server that sleeps for 2 s had a start time of 5 ms.
- **Cause:** The start was timed by the host, and the sandbox skips sleeps.
- **Fix:** The figure is the larger of the host's time and the node's uptime, which `start_timeout` limits. It is now 2,046 ms.
- **Test:** `DoctorTest.startTimeInTheSandboxIncludesTheSleepsOfTheTarget`.
- **Cost:** None.
