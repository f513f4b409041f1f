# A drain missed comparisons while another campaign of its name fuzzed

**Found by** `StateSimulationTest`, seed 6.

**Symptom.** The cached jobs of a draining campaign lacked four comparisons that a fresh evaluation of its gate required. The drain could end without them.

**Cause.** A seed of a fuzzing campaign did not invalidate the cached gates, on the assumption that seeds only advance lapses. They also lower the rate of a fingerprint, so that the fuzzing of the waived build no longer shows the bug's absence, and `NOT_SIGHTED` becomes `NEEDS_REPLAY`. The fuzzing campaign gets a fresh gate when it starts to drain, but a campaign that was draining already did not. My first guess, a missing invalidation in the newest changes of the gate, was wrong.

**Fix.** A seed invalidates the gates while any campaign of its name drains. Invalidating after every seed would evaluate the gate at the rate of seeds for the whole night.

**Test.** `OverlappingRetestTest.seedsOfAFuzzingCampaignAddAComparisonToADrainingOne`.

**Cost.** While a drain overlaps the fuzzing of the same name, seeds cause evaluations as the drain's own results do. I did not measure this.

**A campaign that still fuzzes** got such a comparison only at the next finding, result of a replay or change of phase, and so at the start of its drain at the latest. No verdict depends on that delay.
Its first 32 seeds, and then 16 seeds in each doubling, now invalidate the gate too. That is about 270 more evaluations for a million seeds, at 20 to 200 ms each, and bounds the delay by a sixteenth of the seeds so far.
An exact rule would evaluate the gate at the rate of seeds for as long as a finding is `NOT_SIGHTED`, which can be all night.

The simulation allowed the cache to lack a lapse of the latest seed. It now also allows a fuzzing campaign to lack a comparison of a `NOT_SIGHTED` finding after that seed, and nothing else. The test above runs for both phases.
