# A drain missed comparisons while another campaign of its name fuzzed

**Found by** `StateSimulationTest`, seed 6.

**Symptom.** The cached jobs of a draining campaign lacked four comparisons that a fresh evaluation of its gate required. The drain could end without them.

**Cause.** A seed of a fuzzing campaign did not invalidate the cached gates, on the assumption that seeds only advance lapses. They also lower the rate of a fingerprint, so that the fuzzing of the waived build no longer shows the bug's absence, and `NOT_SIGHTED` becomes `NEEDS_REPLAY`. The fuzzing campaign gets a fresh gate when it starts to drain, but a campaign that was draining already did not. My first guess, a missing invalidation in the newest changes of the gate, was wrong.

**Fix.** A seed invalidates the gates while any campaign of its name drains. Invalidating after every seed would evaluate the gate at the rate of seeds for the whole night.

**Test.** `OverlappingRetestTest.seedsOfAFuzzingCampaignAddAComparisonToAnother`.

**Cost.** While a drain overlaps the fuzzing of the same name, seeds cause evaluations as the drain's own results do. I did not measure this.

## A campaign that still fuzzes

It got such a comparison only at the next finding, result of a replay or change of phase, and so at the start of its drain at the latest. No verdict depends on that delay, but the simulation requires the cache to lack no job.

| option | result |
| --- | --- |
| Invalidate after every seed while a finding is `NOT_SIGHTED`. | Not built. That can be all night, at 20 to 200 ms for each seed. |
| Invalidate after the first 32 seeds, and 16 in each doubling. | Commit cc214864. It needed about 270 evaluations for a million seeds, and was late by up to a sixteenth of them. It passed only because the simulation was changed to allow a missing comparison. Both are removed. |
| Repeat only the test of the rates after each seed. | Chosen. |

The gate remembers each `RateComparison` that it has made, with its result. One consists of a fingerprint and two lists of campaigns, so a seed repeats it on the present counts, and invalidates the gates only if a result has changed.
The first run and the first native run that sight a key invalidate them too, since several rules ask only whether a key was sighted.

**Tests.** `StateSimulationTest.checkBacklog` is again as it was before cc214864. `OverlappingRetestTest.onlyTheSeedThatAddsAComparisonInvalidatesTheGate` shows that 103 seeds keep the cached gate, and that the next one adds the comparison.

**Cost.** A seed costs a sum over the campaigns for each fingerprint with a finding that replay cannot compare, and nothing if there is none. Each sighted key causes up to two evaluations.
One run of `benchmarks/run coordinator flood --workers 50 --slots 8 --duration 15s --repeats 1` completed 13,374 of 13,374 seeds with the leader at 0.83 cores. The machine was shared and the old version was not run, so that is no comparison.
