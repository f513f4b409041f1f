# Exact cases, and their neighborhood on other builds

## Problem

The `seed` step was a unit of the reducer. A case either lost it and was statistical again ([bug](bug-sandbox-dropped-seed.md)), or kept it and was
classified and shown 1-minimal under one execution. A kept seed also made every replay start three JVMs, and its retest needed a control build.

## Options

| option | judgement |
| --- | --- |
| Remove the seed only if the unseeded rate is high | Leaves two kinds of case, and a label of 9 in 10 where exactness is free. |
| A second shrinker that follows one seed | In a chaotic execution most removals fail by luck. It keeps needless steps, and names them in the title. |
| Keep the step, and let the n-th repetition of a schedule use the n-th other seed | Chosen. `Neighborhood` is the only new part of the search. |

`ReplayEvaluator` rewrites the seed of each repeated request. Every trial, rate measurement, ablation and comparison of the native path then samples seeds without knowing
it. A replay's steps contain the seed that ran, so a fresh hit is exact by construction. The hash of a schedule's actions omits the seed, or no cache would hit.

An accelerated replay reuses an instance and ignores the seed: 0.02 to 0.9 s against 0.75 to 1.3 s for a start on the replicated stand-in. Exactness returns with the
first fresh hit. If there is none, the last attempt gives the narrowest slice 150 seeds, and then reduces the history itself under its own seed.

## A recording is not always its own replay

I assumed that the recording of an exact replay replays exactly. Three things contradicted that.

| cause | fix |
| --- | --- |
| A replay waits for a reply that its schedule announces. If that wait expires, the new recording announces no reply, and does not wait. | The expired wait becomes a `sleep` step. Each reply restarts its timeout, so that both end at the same nanosecond. |
| A replay repeats itself on new keys if another node wins an election. The recording has only the last repetition. | An exact replay runs once. Other seeds are its repetitions. |
| A worker's launcher collects yield points, so one seed had different breakpoints on different workers. | The step lists them. Each has a checksum of its code, since an `int3` at a stale offset would corrupt another build. |

The label series still checks it: if two equal traces differ from the recording, the new recording is labeled instead, up to four times.

## Keyed choices

The key of a request is a hash of its transaction's requests so far; that of a fault is the step. Sleeps and probes set no key, because a run and its
replay execute them on different sides of the step. Random bytes keep a running count, so equal keys never give equal identifiers.

I removed one early read-only transaction from runs of the replicated stand-in with one leader, and replayed through the first outage:

| replay | all replies and blocking equal |
| --- | --- |
| own seed, keyed by step | 18 of 24 |
| own seed, not keyed | 12 of 24 |
| another seed | 6 of 24 |

The 24 removals come from only 8 runs for each build. Keys do not align the phase of heartbeats.

## The cost of a case

One finding of `retry-applied-twice`, on one loaded core:

| stage | replays | seconds |
| --- | --- | --- |
| slice, reduction and classification, on a reused instance | 51 | 5.9 |
| removals, all on fresh instances | 16 | 12.9 |
| label | 10 | 11.1 |
| other seeds | 4 | 5.1 |

Starts dominate. Ten equal trace hashes replace the series of 20; fewer would not be the "9 of 10" of the promise. A removal now gets one start, under the
case's seed, where no statement fails by chance. Its other seeds run on a reused instance, and count only if a fresh one then fails too.

The reducer tried each edit of a fault schedule once. That left seven `MAINTAIN` steps in one reduction, and "the task gc" in its key. Sandboxed reductions now
repeat their passes after a gain. A sleep below 10 s no longer separates groups with faults, since other findings of the same bug wait in `await-recovery`.

## Other builds

A rebuild changes the execution as another seed does, so the rate under other seeds is the rate to expect. It is measured after the case is chosen, on seeds
that took no part in the choice, and is then as sound as the stored rate of a native case. The absence rule's cap of one half covers what a rebuild may lower.

The 10 of 10 must reach no comparison. Pooled in the gate, it would have made a baseline with 3 of 8 look better than the tested build.

A retest of a fixed build took 66 starts and 51 core-seconds: 21 for the case, 20 for the serial run, and 25 for variants, which ran one at a time. They now run side by side.
That is still about 50 core-seconds, so 30 s needs two idle cores.

Four fault cases of the replicated stand-in each failed on five other builds of it, 20 of 20. All did so under the stored seed, so only `SeededRetestTest` shows the search of other seeds.

## Periodic timers

A store that loses its keys every 600 s got the title "needs equal or particular values". Its case slept for 605 s, and on a reused instance the timer had another
phase in each replay. A sandboxed symptom without faults that sleeps for 10 s is now analyzed on fresh instances. The wrong title had appeared in only 1 of 13 shrinks, so the cause is inferred.
