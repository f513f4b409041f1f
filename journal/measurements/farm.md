# The farm on separate machines

One run with real stand-in processes, on AMD EPYC virtual machines with OpenJDK 17: 1,000 one-slot workers, each pinned to a core of
one of 125 machines. Each of the three replicas was confined to two cores, and used TLS. Machine speeds differ by up to a factor of 2, and
the network is tunnelled, with a round trip of 2 ms. Times come from the [traffic logs](../../benchmarks/README.md#on-a-cluster).

```sh
isofarm submit benchmarks/farm/throughput.yaml --duration 45s
isofarm submit benchmarks/farm/four-bugs.yaml --duration 30s
isofarm submit benchmarks/farm/four-bugs.yaml
```

## A correct engine

There was no sighting in 169 million transactions, which is 13 million an hour for each worker, warm-up included. The drain took 7 s.

## Four bugs

In the longer campaign, 104 workers lost power after 7 s, four were killed while reducing or publishing, and the leader lost power after 21 s. The next leader was
partitioned after 105 s, and a follower with 24 workers after 132 s. Another 256 workers ran out of memory; that bug is fixed, and the drill has not been repeated since.

| measure | 30 s, no faults | 2 minutes, with faults | goal |
| --- | --- | --- | --- |
| transactions | 14 million | 55 million | |
| sightings, and the share replayed | 623,000, 40% | 2.0 million, 51% | |
| cases | 51 | 77 | |
| groups | 12 | 22 | 4 |
| a worker's first reply after the leader's power loss | | median 1.4 s, worst 2.3 s | worst 3 s |
| the same after the partitioned leader's last reply | | median 1.1 s, worst 11 s | worst 3 s |
| drain | **reached its timeout of 180 s** | 123 s | 60 s |

| over all three campaigns | median | p99 | goal |
| --- | --- | --- | --- |
| a result's commit | 0.04 s | 1.5 s | median 0.03 s |
| upload to acknowledgement | 0.24 s | 1.5 s | p99 1 s |
| sighting to acknowledgement, without a reduction | 0.30 s | 0.77 s | p99 3 s |
| sighting to a group's first case | 7.1 s | 108 s | 5 s |

**The drill does not pass yet.** Every cause got a case, and `check-record` found no violation of P1, P2 or P4 in 626,474 calls. But one stalled run held the short campaign's drain
until its timeout, and two of the 128 cases were not 1-minimal, for a cause that is fixed. Two race cases did not reproduce in the audit, which ran under another JDK.
[The journal](../farm-scale.md) has the details.

## Bundles

```sh
unshare --net --mount benchmarks/farm/bundle_spread.py local bin/isofarm /tmp/spread 24 128 50
```

Three replicas and real workers share four cores of one busy machine, each behind a link of 50 Mbit/s, with TLS. The bundle has 128 MiB. Times exclude unpacking.

| measure | 1 worker, 3 runs | 24 workers, 2 runs | goal for 400 workers and 2 GiB, not yet measured |
| --- | --- | --- | --- |
| the last worker's download | 23.5 to 24.2 s | 38 and 42 s | 3 times one worker's |
| copies that the replicas send | 1.0 | 2.3 and 4.4 | |
| bytes received after 1% has changed, in pieces of 64 KiB | 3.9 and 4.1% | 3.5 and 3.8% | 5% |
