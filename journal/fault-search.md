# Searching for bugs that need faults, and shrinking them

## Costs

Measured on the replicated stand-in, on a shared machine: a start of three nodes 0.83 core-seconds, an idle cluster 0.15 to
0.3 a second, a statement about 2 ms, a short replay 1.4 in all. A restart of the durable engine takes 0.22 s. Three
minutes on 8 cores therefore hold about 1,000 replays of the cluster, for search, reduction and labels together. The wrong
guess at the start was that finding would be the hard part. 70 slot-seconds of fuzzing once gave findings of at least five bugs, and
most of the work went into spending fewer replays afterwards.

## Rounds

`FaultSource` wraps the ordinary generator, so campaigns without nodes and faults run the same code as before. The workload
supplies large values, deletes, open transactions and cycles across nodes. Scripted rounds supply what must lie exactly
around a fault. Their settings are their own draws and not swarm parameters, whose weights suit rounds that cost
microseconds. As a result, known groups are not avoided in fault rounds.

Each row is one 50 s trial for each of the 12 development bugs alone, on half a core. The counts are small and only indicative.

| version | bugs with a sighting |
| --- | --- |
| one interrupted commit in each outage, 60 s trials | 4 of 12 |
| more transactions during the outage, waits beyond the longest timeout, shorter workload phases | 5 of 12 |
| ten more commits opened before the stall, and reads of single keys | 3 of 6 that the previous row missed |

- Writers that began after the stall blocked at their first read and never reached the commit protocol.
- Readers of several keys hid a stale cache, because the target validated and aborted them. A transaction with one
  operation takes a fast path, so readers and stalled writers now have minimal footprints.
- Waiting after a majority was killed tested nothing, and was dropped.

The scripts of the development bugs were read after the first version. They led to scans across shards, several tasks in a
row, and bystanders that begin after the interrupted writer. The reserved bugs were neither read nor run.

## Reduction

The ordinary reducer repeats candidates and rounds, which is free on a reused process. `FaultReducer` uses probabilistic
delta debugging with a prior for each kind of unit: 7 to 17 replays from a sparse cut, and 20 to 58 from a dense one. It
was not compared with the ordinary reducer on the same findings. On clusters, dense cuts wait for the second attempt.

- A bug that needs no fault produced sightings next to every fault. They are recognized first, on a reused instance, in 3 s.
- Cuts kept each step's `delay`, which then pointed beyond the schedule, so a replay healed a link before the timeout
  that the bug needed. Delays are now mapped to the kept steps.
- A stall after n messages loses its count when the statement that sent them is cut.

## Publication and the queue

All 12 development bugs on, 3 minutes, 8 cores, one campaign for each count:

| version | cases | replays for a fault case |
| --- | --- | --- |
| label first; budgets times 4, at most half of the slots | 2 | 111 |
| removals before the label; budgets times 6, three quarters of the slots | 7, but fuzzing got 5% of the time | 41 to 102 |
| a quarter reserved for fuzzing; coarser fingerprint keys | 5, 3 | 53 to 82 |
| 3 hits instead of 18 remove a sleep; no second simplification after a removal | 10, 7, 7, 7 | 29 to 43 |
| reads on the isolated node as a need of their own | 4, 7 | 28 to 47; 143 for a flaky one |

Rows combine several changes, whose single gains were not measured. A label still takes 20 replays; 10 would have
saved a quarter of a case's cost, but passes a schedule with a rate of 0.8 three times as often as the documented test.

Groups come from the reduced schedule without further experiments, since each would cost a start. One bug can therefore have
two groups, such as a failover by a kill and by a partition. "A read during the fault" first merged a stale leader with a lost
commit, and split two other bugs; the read now counts only on the isolated node or after a commit that preceded the fault.

## Result

The six campaigns of the last two rows published 6, 7, 7, 6, 3 and 7 of the 12 bugs, which misses the goal of 90%. In five of
them, the case counted for `retry-applied-twice` also fails with another bug alone. 41 of the 42 cases were not flaky, and none had more than 4
operations or 3 faults. Each campaign that was inspected ended with reduced groups waiting for publication. `read-locks-lost`,
`snapshot-omits-locks` and `unflushed-log-tail` were never published. The cores were 55% to 90% busy, since a replay mostly
waits for the target's timeouts; more slots for each core were not tried.

Two campaigns on the durable engine published all 6 bugs, the last after 67 s and 109 s, in 8 groups each.

MongoDB with `w=1` under `snapshot-isolation` first passed a 90 s campaign: most keys were audited on one random node, and
lost blind writes form no cycle. Now every node reads every key after its own marker, stalled writers read before they
write, and each key is updated afterwards. Three of three seeds then proved a loss within 150 s on one core each. The shrink of
one such finding had reached 8 operations, but no case, when it was stopped after 7 minutes on 3 cores. etcd with local
reads published its first case after 97 s on 3 cores.
