# stalled-run: A run made no progress for minutes

- **Found by** the [third farm drill](farm-scale.md): one run of 15,910 on a build with four bugs stalled for 100 s and 85 s. Its history was not kept.
- **Cause, inferred.** On that build, `OrderSearch` took 63% of an in-process run. Nothing bounded the number of its searches, and each state copied and hashed its values, which the
  workload pads to 33 KB. The longest stall that recurred on one machine was 1.8 s, so it is not proved that this caused the 100 s.
- **Test.** `OrderSearchTest`.

Thirty-one in-process runs of 5,200 operations, with 0.5% aborts, on loaded cores:

| change | seconds | longest time without progress | `no-valid-order` proofs |
| --- | ---: | ---: | ---: |
| before | 15.8 | 0.82 s | 114 |
| values are interned by the reads that they can explain, a read whose key has no prefix of its result fails early, and a budget of states applies after the first proof | 13.9 | 0.31 s | 96 |
| a part that 1,000 states do not decide is first minimized under real-time order | 11.0 | 0.34 s | 114 |

Wrong guess: that cheaper states would do. Of 17,000 searches, 460 visited 95% of the states. They enumerated the orders of a dozen transactions, of which the proof needed three.

The budget is 500,000 states and 10 for each access so far. It never applies before a history has a proof, so it cannot make one pass. Without a proof, the work is at most a fixed number of
bounded searches for each transaction.

| other seeds, longest time without progress in a run | runs | median | p99 | p99.9 | maximum | seconds a run |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| before | 901 | 61 ms | 1,122 ms | | 1,772 ms | 0.41 |
| after, the same seeds | 901 | 40 ms | 350 ms | | 1,439 ms, in the JVM's second run | 0.22 |
| after | 12,001 | 34 ms | 214 ms | 328 ms | 798 ms | 0.15 |
| after, half of the rounds with values of 17 or 33 KB | 401 | 71 ms | 543 ms | | 1,035 ms | 0.36 |
