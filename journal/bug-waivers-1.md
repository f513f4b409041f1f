# A muted unreduced finding muted every cause of its anomaly

**Found by** an independent model tester.

**Symptom.** Muting one group muted groups with other causes, and the gate exited 0, if the muted group had a finding from a drain timeout or was provisional.

**Cause.** `WaiverRule` let a listed unreduced finding list its fingerprint for reduced findings too. A fingerprint is little more than the anomaly's name.

**Fix.** A reduced finding needs a listed cause. An unreduced one contributes the cause of its successor, for reported waivers too. While that successor awaits its reduction, a case with the fingerprint gives 3. The successor is the masked case if 1-minimality has reached another bug. My first version followed the successors of reduced findings too, which muted an added bug in `ReleasedDataTest`.

**Test.** Three scenarios at the end of `muting.txt`, and the weakening `UNREDUCED_FINDING_LISTS_ITS_FINGERPRINT`. The oracle had treated a shared fingerprint as a listed key, and no longer does for a reduced finding.

**Cost.** A muted finding that never replays covers no later case, so that case is muted once more. `NightEventSimulationTest` now permits exit code 3 in a night whose drain ends while the muted findings have no cause.
