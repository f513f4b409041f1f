# Batches

## Problem

A core checked about 22,000 statements a second, and the kernel took 59% of it for one round trip per statement
([one-core.md](one-core.md)). A message with 50 statements costs the kernel what one with a single statement does. But the
generator reacts to each reply, and in a default run these differ from plain success:

| share of statements | serializable | snapshot | locking |
| --- | --- | --- | --- |
| aborted | 5.4% | 3.9% | 3.5% |
| paused | 3.2% | 2.6% | 1.7% |
| blocked | 1.4% | 1.1% | 12.7% |

## How the generator gets ahead

| option | verdict |
| --- | --- |
| speculate, and roll the generator back on a wrong guess | not built: every round kind would need snapshots, and batches would end after about 9 steps |
| let each round kind emit a whole round | not built: it ties batching to round kinds, and loses pause probes and the reaction to lock waits |
| tell the generator `+OK` for everything, and repair as a replay does | not built: a blocked session would delay the later rounds that reuse it |
| **tell it `+OK` unless a learned predictor expects a wait, pause, wake-up or error** | chosen (`Lookahead`); the generator only misses aborts, whose remaining statements are skipped |

The predictor is a saturating counter for each verb, conflict kind and pause setting. In 100,000 statements it missed 131 of
1,327 waits on the serializable engine and 26 of 11,838 on the locking one. It reads no clock, and the executor hands a
batch's replies out one at a time, so the run does not depend on where a batch ends, or on whether it is sent as one.

The lookahead runs only on targets with `batch`. Elsewhere it would hide aborts for no gain.

### Bugs per statement

The stand-in with and without `batch`, on its development bugs:

| measure | without | with |
| --- | --- | --- |
| statements to the first proof, geometric mean of the medians of 21 campaigns, 26 bugs | 474 | 419 |
| the same without `process-coin-toss`, which is luck | 428 | 425 |
| anomalies in 6 runs of 40,000 operations, summed over 25 bugs | 35,616 | 35,047 |

The geometric mean of the ratios of anomalies per statement is 0.98, with a range of 0.86 to 1.21 and a standard error of
about 0.02. Both measurements predate the fix of the false wake order below.

## What each change gained

Microseconds per statement on the serializable engine, on machines with other load, so differences under 10% mean little.

| change | effect |
| --- | --- |
| batches alone | requests per statement fell from 1.08 to 0.11, but a 75 s campaign gained nothing: 15,500 a second against 18,000, because C2 took 39% of the core throughout |
| less inlining (`FreqInlineSize=50`, `InlineSmallCode=500`, `MaxInlineLevel=6`) | 16-21 µs after 40 s, where the default had 50 at 56 s and 26 at 94 s |
| still less inlining and no loop optimizations | 21-31 µs; rejected |
| C1 only | 33-45 µs; rejected |
| the stand-in: stamps in timestamp order, and a hash index beside its tree | scans of all stamps were 17% of its time and are 2%; reads fell from 9% to 5% |
| the stand-in: `MaxTenuringThreshold=0` | its user time fell from 4.8-5.0 to 3.9-5.0 µs |
| the stand-in: serial collector, huge pages, or C2 | no further gain; rejected |
| prefix checks grow eightfold above 32,768 steps | computed: the checker reads a long run 1.2 times, not 1.55, which is 0.9 µs |
| the reply to `WAITS` at the end of a batch's reply | locking engine: requests per statement fell from 0.47 to 0.26, and kernel time from 13 to 8 µs |
| key prefixes before string comparisons in the predictor | the lookup was 9% of the worker's time with hundreds of open transactions; not measured alone |

A flag with which a batch continued past an expected pause was in the server at ba412b3 and never in the client. Pauses end
only 1.8% of statements' batches, and the generator needs those replies to place its probes.

## Why the checker is not incremental

With the compiler settled, 16.5 µs divided into: checker 3.8, the stand-in's code 3.8, kernel 2.8, garbage collection of both
processes 2.2, generation 1.6, and recording and the rest 2.3. After the sparser prefixes, an incremental checker could save
the remaining sixth of the checker's time, about 0.5 µs. The cost is in cache misses while tabulating: a statement returns 1.7
scanned rows on average. A sighting after step 37,000 is now reported at the end of its run, about 10 s later.

Wrong guess: that the Java code would become several times cheaper once context switches stopped evicting it. It did not.

## Mistakes

- A pending step's reply can arrive on its session's connection before the batch's own reply. The client took it for an
  unsolicited reply, and failed nearly every run.
- A statement held behind an unpredicted wait looked like a lock waiter that had been passed over. `ContentionGuard` then
  avoided lock queues for the rest of the run, in 3 of 6 runs on a correct first-in first-out engine. Reporting held requests
  left 1 of 10, so the guard now also tolerates one such wake-up in 256. Only a profile showed this.
- A hang of the whole process had the signature of `BATCH`, which no unbatched replay has. The client now probes once more. A
  target with `batch` but no `waits` can still give another signature in its replay, if only one transaction was open.

## Crashes and replays

Any prefix of an unanswered batch may have run. Its steps are recorded with `-UNKNOWN`, not `-CLOSED`, after which a replay would
add rollbacks. A shim that exited on one five-operation pattern crashed inside a batch of 60 steps, and shrank to those five.

Reduction replays plan the recorded steps up to the first that may need a repair. If a repair or a crash falls inside a batch
anyway, the replay is repeated singly, as are the next 32. Their gain was not measured.

## Against version 0.1

The final figures are in `journal/measurements/one-core.md`. An earlier series of three alternating campaigns of 95 s, at 647da78d, gave
these medians in thousands of statements a second:

| target | version 0.1 | 647da78d |
| --- | --- | --- |
| serializable | 21.2 | 54.5 |
| snapshot | 20.0 | 54.0 |
| locking | 13.3 | 10.8 |
| locking with `waits` alone | 17.5 | 15.8 |
| locking with no feature | 9.5 | 13.4 |

The locking engine gained only after the waits moved into the batch's reply and the false wake order was fixed; the two were not
measured apart. Version 0.1 itself was 12-38% slower in the final series, so the host's load matters more than most changes above.
Against its 13.3, the locking engine's final rate is 1.8 times, not 3.0. Five 8-core machines that ran `isofarm run` for 120 s on
the snapshot engine sent 35,000 to 53,000 statements a second for each core, warm-up included.

RocksDB in memory reached 16-40% of a single-threaded in-process loop over the same statements, in five runs.

Two results are unexplained:

- With `waits` alone, and so without batches, the final series has 0.7 times the old rate. One side-by-side profile of 60 s
  showed 17,900 against 16,800, and no new hot method. The workload and the checker have also grown since version 0.1.
- One campaign on the correct snapshot engine failed the benchmark, which expects exit code 0 and a completed seed. Its log was not
  kept. The host withheld 80 CPU-seconds during it, and a suspension could then give a false hang (verdict-check.md).
  The 229 million statements on the five machines then gave exit code 0 each time.
  So did 51 more campaigns of 130 s at efdb99f7, each with its replicas and worker on one core (114 million statements).

## A second pass

Single runs on loaded cores, so differences under 20% mean little. The alternating series is in `journal/measurements/one-core.md`.

| change | gain by itself |
| --- | --- |
| the exact check first searches the orders that agree with real time | 538,000 steps: from 3.4-8.4 s to 1.9 s. Of 1,900 searches, 26 had visited two thirds of all states, because a late delete of all keys could explain every nil read |
| no wait before probing a step that a batch left pending | Derby: 34 s became 25 s. The wait was twice the median latency of the pending steps that did reply, which are the slow ones, and took 45% of the time on Derby and up to 26% on JE |
| a round that may disconnect a waiter is batched like any other | those rounds had ended about 45% of all batches. The disconnect now overtakes an unpredicted wait |
| `fuzz` without C2 | 30.8 s became 23.9 s |
| `fuzz` with huge pages, a 64 MB young generation and early tenuring | 21.5 and 24.0 s became 17.2 and 17.9 s |
| runs of up to 30 s on targets below 10,000 operations a second | not measured alone. PostgreSQL's first 12,000 statements took 370 µs each, and the next 44,000 took 160 |
| a 32 MB young generation for H2, JDBC engines and JE | not measured alone |

The 0.7 with `waits` alone did not recur: that row has a range of 8,800 to 13,900 in version 0.1 itself. Skipping probes after
statements of sessions that hold no awaited lock was estimated at 7%, and rejected because it is wrong under wound-wait.

What is left on the stand-in is flat. Of the client's time in `fuzz`, generation has 19%, batches 18%, checks 20%, recording 8%
and the output files 14%; the stand-in adds a third to that. Sleeps (4%) and race runs (10%) buy bugs and send few statements.

A statement now needs 0.046 batches on `serializable`, where it needed 0.092. One seed on `locking` cancelled 302 statements by
a disconnect with `batch`, and 289 without it.

## Bugs found for each statement

`benchmarks/run search --first-seed 101 --variants portfolio` on 52dc00b1 gave geometric means of 454 statements to a proof on the 26
development bugs, and 1,673 on the 13 reserved ones. The 8 deep reserved bugs took 3,073, against 3,599 in the manual's comparison with the
baselines. No bug was missed in most of its 10 campaigns.
