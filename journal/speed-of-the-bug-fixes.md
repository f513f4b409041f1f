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

## The same comparison near the end

The method was the same, with other bugs for the races and faults. The candidate is 9527acd8. The cores waited for the host for 2 to 31 s in each run, on both sides.

| Workload | 4024f1f8 | Candidate |
| --- | --- | --- |
| Stand-in with a bug, seconds | 24, 25, 24 | 25, 26, 24 |
| Lost commit with kills, seconds | 33, 35, 30 | **36, 50, 48** |
| Races, seconds | 27, 25, 25 | 25, 24, 30 |
| Races, thousand transactions | 40, 31, 63 | 37, 47, 49 |
| Fault bugs, seconds | 38, 36, 25 | 26, 32, **66** |
| Correct native engine, thousand transactions | 115, 130, 119 | 124, 109, 125 |
| The same with faults, thousand transactions | 97, 99, 87 | 93, 78, 105 |
| `check` of 500,000 operations, seconds | 1.3, 1.4, 1.7 | 1.5, 2.2, 1.0 |
| `fuzz` of 100,000 operations, seconds | 9.6, 8.3, 7.4 | 8.5, 6.7, 7.9 |

**Result.** The whole set took 8% more wall time and 13% more CPU time at the median, and both are above the range of 4024f1f8. The campaign with kills was slower in all three pairs, by 4 to 17 s.
That fits the known wait of a native lost commit for `statement_timeout`, but it was not profiled. The other rows overlap. Later commits were not timed.

## The slow drill on 1,000 workers

**Problem.** A drill after further fixes was far slower than the [sixth run](farm-scale.md): with four bugs, an exchange took 3.4 s at the median against 70 ms, and 3.6 million transactions ran against 15 million.
The correct engine ran 100 million against 154 million. In the long night, exchanges had a p99 of 1.1 s. The drill's leader lost about 1.7 of its 4 virtual cores to steal, so either the host or the product could be the cause.

**Method.** Two commits ran alternately, three times each, on a 32-core machine that ran nothing else, with several workloads at once on separate cores. Cells list the runs in order. "Exchange" is the time from the end of a task to the next lease.

### The drill's workloads are no slower

| Workload | 4024f1f8 | 6980f053 |
| --- | --- | --- |
| `coordinator flood --tls --workers 1000`, two cores for each replica: leases a second | 912, 931, 970 | 921, 946, 944 |
| exchange, median in ms | 38, 27, 20 | 32, 33, 27 |
| exchange, p99 in ms | 689, 668, 476 | 810, 725, 629 |
| the leader's cores | 1.74, 1.76, 1.74 | 1.74, 1.79, 1.78 |
| `throughput.yaml`, 8 workers, 45 s: transactions for each core-second | 2,925, 3,828, 3,842 | 3,088, 4,121, 3,475 |
| `four-bugs.yaml`, 8 workers, 30 s: the same | 210, 135, 255 | 179, 254, 487 |
| `four-bugs.yaml`, 16 workers, 45 s, on 3af95449 | 391, 305, 558 | 658, 676, 189 |

The four bugs vary by a factor of three, so these runs exclude only a large loss. Both commits need 1.75 cores for 1,000 workers, which is more than the 1.6 that the drill's leader got.
The host is therefore the likely cause, but no drill has been repeated on a quiet one. The simulated offers have 2 fingerprints, and real ones have up to 22 or more.

### Many findings and causes were slower

Ten plain causes never reach the group merges. The benchmark's new option imitates the long night, with its findings arriving about 50 times faster:

```sh
benchmarks/run coordinator flood --tls --workers 50 --slots 8 --run-time 2s --keys 1500 --races 80 \
  --replica-cores 0-3:4-5:6-7 --warm-up 1s --duration 32s --repeats 0
```

| | before the changes, 1a7c73e7 | after, f4182463 | 4024f1f8, on another machine | f4182463, beside it |
| --- | --- | --- | --- | --- |
| leases a second | 448, 474, 524 | 581, 588, 600 | 490, 524, 541 | 481, 511, 569 |
| busy slots, % | 43, 46, 51 | 60, 63, 63 | 62, 61, 62 | 53, 54, 60 |
| exchange, median in ms | 261, 194, 163 | 148, 122, 100 | 110, 58, 60 | 269, 220, 144 |
| exchange, p99 in ms | 1,791, 1,436, 1,108 | 584, 510, 464 | 1,101, 1,875, 1,093 | 740, 726, 538 |
| the leader's resident set, GB | 1.4, 2.2, 2.2 | 1.4, 1.6, 1.6 | 1.4, 1.6, 1.4 | 1.4, 1.4, 1.6 |
| seconds that the cores waited for the host | 9, 1, 0 | 4, 0, 1 | 25, 2, 2 | 22, 13, 4 |

The p99 is now half that of 4024f1f8, but **the median is still 2.4 to 3.8 times as long**. 4024f1f8 runs no experiments between causes. The flood of 1,000 workers did not change: 813, 940 and 953 leases a second before, and 951, 965 and 936 after.

In a profile, half of the leader's time was spent under the state's lock. The changes were timed only together; the shares are those of the leader's samples.

| Cause | Share | Change |
| --- | ---: | --- |
| Each poll for replays evaluated the gate to find its owner's job | 17% | A shrink's job comes from the backlog of shrinks. Part of the cost moves to the next lease round. |
| The split policy scanned all findings, and the whole group, for each finding | 6% | An index by key, and one scan for each group |
| The pairs of causes were compared once for the jobs and once for the merges | 12% | One comparison for each evaluation, and a table of outcomes by key |
| The race kind, the guarantee and the drawn settings were derived repeatedly | 7% | They are derived once, or skipped if empty. |

**Memory.** The growth was no leak. With 118 MB live, G1 grew the heap to 3.5 GB in 45 s, because collections took over 1% of the time and a larger heap cannot enlarge the limited young generation. The launcher now sets `-XX:GCTimeRatio=4`.

**A wrong measurement.** At first all simulated findings had one schedule, so each inherited the replays of all others. That run, of 45 s, gave medians of 121, 98 and 73 ms for 4024f1f8 and 208, 175 and 230 ms for 3af95449, with 1.1, 1.0 and 1.5 GB against 2.8, 3.3 and 3.0 GB.
The first two shares above come from it.

**What stands in the way.** Each finding, and each lease or result of a shrink, discards the gate, and the next lease round evaluates it for all findings. That took 36% of the leader's time after the first two changes.
Scheduling from an outdated gate was not tried, because it could lease a finished retest again.

### The list of campaigns

`describeBuild` searched all campaigns for each campaign with a secret, and now uses an index. **That was not the main cost.** With 2,400 cancelled campaigns of one name and distinct builds, the first list took 29.7 s before and 26.4 s after, in one run each on an overloaded machine.
Other runs did not finish in 100 s. A thread dump showed the cause: `unfinished_task_count` evaluated the gate of each campaign that is not yet archived, under the lock of the state. See [the fix](bug-slow-campaign-list.md).

## Other costs of the fixes after a283c2e9

Each bug's entry states the cost of its fix. A cost without a figure was derived from the change, and not measured.

| fix | cost |
| --- | --- |
| [deleted-steps-still-fail](bug-deleted-steps-still-fail.md) | About 1.5 more replays for each unit in the last check of a short sandboxed case, and 0.6 in a long one. |
| [conversion-hides-race](bug-conversion-hides-race.md) | A night with only a muted race can exit with 3 until that race is muted again. The rate is not measured. |
| [undecided-sandbox-check-passes](bug-undecided-sandbox-check-passes.md) | A campaign of 60 s on a correct build with a slow sandboxed start took 383 s on one loaded core. |
| [rejoin-with-one-faulty-node-exits-3](bug-rejoin-with-one-faulty-node-exits-3.md) | 61 of 75 runs of that pair ended at a rejoin, without an audit of their writes. |
| [multi-core-campaign-starves](bug-multi-core-campaign-starves.md) | On four slots, the campaign with priority 50 got all of them, against a fair share of 91%. |
| [password-in-json-option-is-published](bug-password-in-json-option-is-published.md) | Some inline values that are no secret, such as that of `compaction_pass`, now count as credentials, and can stop a waived build. |
| [stored-build-lacks-late-file](bug-stored-build-lacks-late-file.md) | The false pass `renamed-working-directory`. The fix stays, because the false alarm that it removes needs no special installation. |
| [slow-blob-read-blocks-recovery](bug-slow-blob-read-blocks-recovery.md) | The replicas' protocol is version 5. |
