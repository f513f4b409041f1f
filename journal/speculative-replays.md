# Using idle slots for one slow reduction

## Problem

On 400 cores the median reduction took 3 s, the slowest 1% took 200 s, and the slowest publications 40 to 80 s. Each ran on one slot while hundreds were idle.
A log of every replay with its caller showed that a reduction has 60 to 850 replays in some 20 passes, and that most replays are misses. The passes are plain loops, and each
tries one candidate at a time.

## Options

| option | result |
| --- | --- |
| Give `searchTrials` a larger width | Not built. Most calls have one candidate. The others would accept the fastest hit instead of the first, and lose the trials in flight. |
| Rewrite each pass as batches | Not built: 20 passes, and a second algorithm that only large farms run. |
| Predict the next replays by a dry run of the same passes, in which every replay is a miss | Chosen (`Forecast`). The real search takes a prefetched replay only if its request is equal, so order, results and budgets stay the same. A reduction then needs about one round for each accepted candidate. |
| Before the other passes, try up to 180 chunks of five kinds at once, and then unions of the removable ones | Built and dropped. For a bug that needs 77 of 400 transactions it took 17 to 19 rounds, and the forecast alone 9. It shortened one real reduction from 14 to 10 s, but the job's own slot then spent 9 s on building and checking candidates. It did take a schedule with a preemption to 133 steps instead of 378. |
| Try the other chunks and their unions only after one chunk has gone, and search counts with many candidates a round | Chosen (`ParallelRemoval`). It costs nothing where no chunk can go. On three real findings its own gain was within the noise. In a test it removes 100 scattered transactions in 9 rounds. |
| Snapshots of a shared prefix | Not built; they [could save a fifth](sandbox-snapshots.md#what-was-not-built). |

The coordinator tells each job how many slots it may use for speculation. In a drain that is an equal share of the slots without a job. While fuzzing, it is half of the class's slots, for
the jobs that are over 8 s old and will probably reach the drain. A job has at most one speculative replay for each 5 ms that a replay takes, which bounds its leases at 200 a second.
Repetitions that a trial needs anyway get 32 slots however fast they are.

## Results

The critical path was simulated: each replay ran for real on one core, and counted as if it had begun on one of 100 slots when it was submitted. That omits the round trip of about 25 ms
and the job's own computing, which took 10 to 18 s on a loaded core. The findings are among the slowest of two nights, on the yardstick's C++ engine. Each row is one run on a busy machine.

| steps of the finding | reduction: sum of the replays, and critical path | publication: the same |
| ---: | --- | --- |
| 7,816 | 78 and 23 s | 66 and 6 s |
| 5,881 | 25 and 10 s | 99 and 8 s |
| 2,202 | 40 and 14 s | 125 and 8 s |
| 5,258 | 69 and 21 s | 45 and 5 s |

The sums include the extra replays of `ParallelRemoval`, which raised that of the first row by two thirds. A publication's removals had run side by side before, so its sum overstates the old time.

On a real farm with 40 slots, a native target with 4 ms a statement and about ten reductions at once, one finding took 94 s before and 52 s after. Both had the same 593 replays. That is one run each.

| further change | own gain |
| --- | --- |
| Many outages go in chunks, and many long sleeps get one limit, before anything else | 68 kills and sleeps in a test: 75 replays instead of 223, on one slot |
| The repetitions of a fast replay are spread | 6,000 replays of a race that fails under 5% of the seeds: a path of 22 s instead of 38 s; they take 138 s together |
| The probes of a build run in batches | 4 rounds instead of 32 |
| Each third failing removal of a short sandboxed case starts a reduction | 38 rounds instead of 71 in a test |
| A classification reuses the reduction's sandboxed replays | by the log, 3 or 4 of about 50 replays; not measured again |
| A schedule caches its hash | Hashing long values was over 90% of a dry run, and took up to 8 s in one reduction. |

## What went wrong

- **Rounding the share up.** With one free slot and three jobs, speculation took that slot from a publication, whose needed replays then ran in series. The replays of the campaign's other jobs are now subtracted.
- **Slots are not cores.** Workers had grown to 32 slots on 8 cores. The leader woke slots in the order of their arrival, so some workers ran 20 to 43 replays and others none, and one reduction still took 265 s.
  It now wakes the lowest slot indexes first, and a job scales its share by its worker's cores for each slot.
- **Taking back the newest overdue replay.** That suits a batch. With slow helpers it would run the last predicted replay before the needed one, so the job's own slot now runs only replays that are awaited.
- **Dropping the requests that the search had passed.** A dry run starts at the beginning of a pass, so the real search reaches some of its first requests last. That cost 13 rounds in one test.
- **A dry run with a side effect.** The slices with a warm-up numbered their writes anew at each call, so no prediction matched.
- **A wrong guess:** I took the leader's stalls for the effect of replay results, which reached 47 MB a second. The stalls did not follow that traffic. Results are compressed all the same.
- **The simulation first counted cancelled replays,** which made one publication in a test look ten times faster than it is.

## What stands in the way

- **Accepted candidates.** Each takes a round, and a long schedule has 20 to 50. Its first rounds are as slow as the whole history.
- **A race block is one replay.** With a checkpoint in each repetition it takes 7 to 33 s, and a publication needs at least six rounds of those.
- **Rare failures.** The classification of a failure that 5% of the seeds show took over 12,000 replays.
- **A drain on 8 cores is bound by work.** On the durable stand-in a reduction has 25 to 95 replays, each with a restart of 0.2 s for each kill, and no pass has over a third of the time.
  Most reductions end in a known cause. Speculation cannot help there, since no slot is idle.
- **A native lost commit** still waits twice for `statement_timeout`, one wait after the other ([proofs-1](bug-proofs-1.md)).
