# drain-leaves-straggler: A drain ended with a finding that it was still reducing

- **Found by** [the drill on 1,000 workers](bug-serial-block-is-converted.md), whose record failed P5 with such a finding.
- **Symptom.** The campaign finished long before its `drain_timeout`, with a pending finding and an unfinished task.
- **Cause.** A drain stopped waiting for the first reduction of a further finding of a fingerprint after 50 times the mean, and at least 60 s. A fingerprint is no cause, so that finding can be a second bug.
  A long native finding needs about that long for [its conversion](background-conversion.md), and the mean falls with every duplicate.
- **Could it pass a build?** No, by reading the gate. It gets the stored findings, replays and waivers, and not the reason for the end, so the finding counted as after a drain's timeout.
  It could give exit code 3 with the advice to raise `drain_timeout`, which did not help.
- **Fix.** The rule is deleted, with the two stored figures that only it read. Older snapshots still open.
- **Cost.** A slow reduction can hold the drain until `drain_timeout`, as any second attempt already could. The rule had ended none of 42 stored reports of campaigns on 8 cores.
- **Test.** `SchedulingTest.drainWaitsForAFurtherSampleThatTakesFarLongerThanTheOthers`, which replaces the test of the rule.
- **Drain.** Two alternating pairs of 20 s campaigns with the night's 14 bugs took 64 and 88 s before, and 55 and 81 s with this change, the partial hit of the conversion and the new kill experiment.
  They ran on four cores at a load average of 120, and had 6 to 10 findings, so they show only that no large cost was added.
