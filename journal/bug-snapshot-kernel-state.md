# A failure that only a snapshot has could become a finding

- **Cause:** a restore misses some kernel state, such as socket options, and only the first sighting of each kind was replayed on a real start. Retests and reductions were never checked.
- **Tests:** `SnapshotIT`, `SeededRetestTest.failureThatOnlyASnapshotHasIsNoReproduction` and `SeededShrinkTest.reductionCountsOnlyIfARealStartFailsToo`.

| option | judgement |
| --- | --- |
| Restore the three known kinds of state | The next one would again be a false alarm. |
| Check a sighting when the coordinator admits it | Uploads have no slot, and the seed could no longer be repeated after a rejection. |
| Check each batch of sightings | A run is checked whenever it has grown by an eighth, so a flood would replay it about nine times over. One check of 6,000 steps took 15 s. |
| Check each batch, end that run, and use real starts until three runs in a row have passed | Chosen. |

A campaign begins with real starts, so a build with frequent failures pays one start for each run and no replay. In a campaign on `replicated` with ten bugs, five of
the six runs with sightings took 10 to 31 s, and a start takes about 1 s. The effect on the time to a case was not measured.

A check now needs each sighting's own proof. If the real start has only another failure of that kind, the seed is repeated on a real start, and the snapshot stays in use.
The repetition reaches the length of the first attempt even after the campaign's end, which could otherwise drop a real sighting.

A retest confirms its reproduction, and otherwise runs again without snapshots. The new test showed a third way, which I had thought remote: the reduction of a real finding
reached the snapshot's failure of the same type. Its publication notices that, but under a waiver the cause of a pending finding decides the exit code. There, a real start confirms the first
reduction of each cause.

On the server of `SnapshotIT`, eight seeds gave 98 sightings before, of which at most eight were real.

**Left:** a snapshot could also hide a failure, from a run or from a waived build. Only the comparison of traces guards against that. And where a reduction had reached the snapshot's
failure, the real finding had no case after two minutes on one slot. Its checkpoint, which no real start shows, is the likely cause; that was not confirmed.
