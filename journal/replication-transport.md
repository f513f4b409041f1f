# One peer transport instead of the gRPC transport of Ratis

## Problem

The plan was to wrap the gRPC transport of Ratis and add a second server for blobs and gate reports. Reading the 3.3.0
sources showed that the gate needs more than a wrapper: the append reply must say whether it counts, and the appender
must advance the next index without the match index.

## Decision

One blocking transport on JDK sockets with mutual TLS carries everything, and `GatedLogAppender` replaces the appender.
I did not build the gRPC variant; the comparison below is with the earlier experiment's figures, not from one run.

- One port, one authentication rule (no separate secret for loopback), and no client or admin service of Ratis on the network.
- A connection per request in flight, so a blob cannot block a heartbeat.
- Java sockets honour `socksProxyHost`, so the fault test partitions single links through its own relays, with no test
  hook in the product.
- The cost is pipelining: one append per follower is in flight. Batching hides that for throughput, not for latency on
  a long link. A follower whose fsync takes over 200 ms replies "still writing", or the leader would step down.

A plain socket has no write timeout and ignores interruption, and Ratis waits for its appenders when it steps down. One
watchdog thread therefore closes sockets that make no progress or whose thread was interrupted.

## What each choice gains

No ablation was recorded, so the gain of each choice by itself is unknown. The figures of the whole are in
journal/measurements/coordinator.md.

## Addresses

Ratis stores each member's address in the log, and the sender used that. `run` allocates new ports at each start, so with
an earlier `--out` the three replicas dialled each other's old ports and waited for a leader forever. Storing the ports
in the output directory would fail whenever another program had taken one. A configured address now overrides the logged
one of the same id. That is safe because every connection checks the certificate and the id of the replica that answers.
