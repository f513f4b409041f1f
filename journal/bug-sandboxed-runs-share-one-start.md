# 4,096 consecutive seeds shared one start

**Found by** an independent model tester.

**Symptom.** Half of all starts of a cluster had a defect. Twenty seeds from 8193 passed, although seeds 1, 2 and 3 each showed it.

**Cause.** The start seed was the run's seed divided by 4,096. With runs of 3 s, one start served three core-hours.

**Fix.** Each seed draws one of eight starts, and every 512 seeds a new start replaces the oldest. Twenty seeds have 7.4 starts on average, so they miss such a defect
in under 1% of campaigns instead of 50% (computed). The snapshot cache has eight more entries, within the same memory budget. A case stores its sandbox seed, so it replays as before.

**Rejected.**

- Blocks that grow from the campaign's first seed need one snapshot, but `fuzz --seed` could not repeat a run.
- Blocks of two seeds lose half of all restores for good.
- A rotation through the eight never hits a cache whose memory holds seven.

**Test.** `SandboxStepsTest.shortCampaignHasManyStarts`. `consecutiveRunsShareFewStarts` required exactly 3 starts in 10,000 seeds, which was the bug, and now requires 27.
The tester's campaign now finds the defect from each of four base seeds.

**Cost.** A worker takes up to eight snapshots at first, or 16 with race runs, and then one or two for each 512 seeds. For three JVMs, each costs a start of about 1 s instead of a restore of 0.06 s.
A target of which the budget holds only k snapshots restores k of eight runs. `fuzz --seed` gives another sandboxed run than in the last release.
Forty short runs of a Go cluster took 15, 17 and 16 s, against 15, 16 and 17 s before, alternately on a busy machine. A target with a slow start was not timed.
Eight snapshots take memory: with one slot, a farm on a target of 256 MiB had a peak PSS of 2,966 MiB instead of 1,276 MiB, and one on MySQL 4,116 MiB instead of 1,910 MiB.

**The first fix defeated snapshots under `max_instances`.** A second model tester found that `max_instances: 1` keeps one snapshot, so 40 seeds took 37 starts instead of 5, and a target with a start of 4 s took 184 s instead of 65 s.
With that key, four consecutive seeds now share a draw, and the same 40 seeds take 13 starts, native checks included. One start for 512 seeds would be as fast as before, but would bring the false pass back.
The test is `targetWithAnInstanceLimitRestoresThreeOfFourRunsFromOneSnapshot`.
