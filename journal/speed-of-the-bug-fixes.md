# What the bug fixes cost

An earlier series of fixes made the drain 18 times slower unnoticed, so this series was compared with its start, 4024f1f8.

**Method.** Both commits ran alternately, three times each, on an idle machine with 32 cores, in four lanes of eight cores. Campaigns had `--duration 20s` and random seeds.
Times include the drain. The candidate is 12610447.

| Workload | 4024f1f8 | Candidate |
| --- | --- | --- |
| Stand-in with a bug, seconds | 25, 24, 26 | 25, 24, 25 |
| Lost commit with kills, seconds | 57, 42, 49 | 35, 45, 52 |
| Races, seconds | 25, 25, 26 | 25, 27, 26 |
| Races, thousand transactions | 38, 66, 62 | 33, 55, 48 |
| Fault bugs, seconds | 84, 32, 26 | 40, 36, 43 |
| Correct native engine, thousand transactions | 87, 107, 124 | 84, 111, 106 |
| The same with faults, thousand transactions | 70, 97, 114 | 90, 104, 82 |
| `check` of 500,000 operations, seconds | 1.16, 1.06, 1.04 | 1.17, 1.10, 2.47 |
| `fuzz` of 100,000 operations, seconds | 21.2, 15.9, 15.9 | 16.6, 15.4, 25.6 |

**Result.** The median CPU time of the whole set is 1,254 s before and 1,260 s after. The candidate's third run waited 17 s for its cores. No drain is slower beyond the noise, which is about a factor of two for fault bugs.
The campaign with races ran 13 to 22% fewer transactions in each of the three pairs; the cause was not profiled.

**Costs that this set does not show.**

- Publishing a native lost commit takes up to 24 s longer, because the case waits for `statement_timeout`.
- Eight starts need eight snapshots, which [doubles the memory](bug-sandboxed-runs-share-one-start.md) of a sandboxed slot.
- A pass needs 2,500 operations outside race runs, so a short campaign on a slow target is extended.
