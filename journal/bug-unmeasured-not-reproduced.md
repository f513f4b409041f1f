# unmeasured-not-reproduced: a finding was `not-reproduced` without one fresh replay

- **Found by:** a model that compared the code with the promises.
- **Symptom:** In the state machine, a finding whose first reduction had no result was `not-reproduced`, with 0 hits in 0 runs. A drain that ended
  then reported it so. No report showed the counts of any attempt.
- **Cause:** The first reduction uses only a reused process, and can also end by its budget. The coordinator discarded the counts.
- **Fix:** It stores them. The finding stays `queued` if there was no run, and otherwise its `failure_cause` gives them.
- **Test:** `FirstCaseTest.findingIsNotReproducedOnlyAfterFreshReplays`.
- **Cost:** One more field in the snapshots of format 4.
