# A correct pair with `rejoin: restart` and `max_faulty_nodes: 1` exited with 3

- **Found by:** An independent model tester.
- **Symptom:** Node 2 rejoins only by a restart. Each run in which isofarm restarted node 1 first failed its seed, and the campaign ended.
- **Cause:** A recovery that exceeded `max_faulty_nodes` threw an exception that discarded the run.
- **Fix:** A fuzzing run ends there, as after a watchdog's exit. Its steps are checked, and the report counts it. A replay stays inconclusive, since its remaining steps could have failed.
- **Cost:** Such a run has no audit of its writes, because the second restart may lose them. The earlier ones are [now audited](bug-rejoin-skips-audit.md) on another instance.
- **Test:** `RejoinRunTest.restartBeyondMaxFaultyNodesEndsOnlyItsRun`
