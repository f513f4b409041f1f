# A replay called a partition bug absent although its stall held nothing

- **Found by:** an independent model tester.
- **Symptom:** On a build whose nodes bypass the links, `replay` exited with 0.
- **Cause:** Only [fuzzing](bug-partition-without-traffic-passes.md) asked whether any link had a message.
- **Fix:** In a run without any message on a link, each stall records that as its effect. Such a replay has not executed the trigger, like one that misses a preemption, unless the stored run had no message either.
- **Test:** `FaultReplayTest.stallRecordsThatNoLinkHadAMessage` on real servers, and `SeededRetestTest.stallShowsAFixOnlyOnABuildWithLinkTraffic`.
- **Left:** Nodes that use TCP for only some messages still count as having traffic. `doctor` tests for that.
- **Cost:** A fix that removes all messages gives exit code 3 until its case lapses or is muted.
