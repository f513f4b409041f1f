# Nodes, link proxies and what a fault explains

The executor knew one process that never went away. Faults need several processes, restarts, links that can hold traffic,
and a rule for which silence is the target's own fault. Times below are from one core each of a shared 32-core machine
at a load of 30 to 65, so they show proportions only.

## One driver for each node

| option | result |
| --- | --- |
| teach the RESP and SQL drivers about nodes | not built: two copies of the logic, on the hot path of every campaign |
| `RoutingDriver` holds an unchanged driver for each process, and makes a new one after a restart | chosen. PostgreSQL, MySQL, MariaDB and H2 passed the restart check with no change to their driver |

A single node without faults bypasses the router. The price is polling, at 20 µs to 1 ms, while several nodes have
unanswered statements. A driver's calls can wait for the server, so connects and closes on a paused node are deferred until it
resumes; requests on open connections are sent at once.

`start` only spawns. An etcd member is not ready without a quorum, so "kill
all, start each" would otherwise wait for the first member until the timeout.

Speed without faults: `fuzz` of 311,116 statements on the stand-in, five alternating runs of the commits before and after.
Before: 41.4, 43.6, 49.2, 49.7, 38.2 s. After: 47.8, 43.1, 47.3, 47.1, 37.7 s. The ratio of the sums is 1.00; the noise
would hide a change of several percent.

## Waiting behind a fault

No wait probe lists such a statement. A fixed timeout is wrong on both sides: a cold JVM has not yet sent its prepare
message when a short one expires, and a long one lets the target's election timer fire. So a statement is blocked after
three times its verb's average latency, and only once no thread of any running node is runnable and the proxies are drained.
One such check reads about 75 files and takes 2 ms. It first ran every 2 ms, which took a core from the target that it was
waiting for; the interval now doubles.

## Recovery

PING proves nothing about a quorum, so recovery is a committed probe transaction. On one node the probe only reads:
a write could advance a counter that recovery had set back, and so hide a bug. In a cluster it must write, and that risk remains.

An error after recovery can still come from a connection that the fault left stale. A grace period would hide every error in a run
that is dense with faults, and would make a case depend on time. Each node is allowed one error for each peer instead, so
a persistent error needs three statements in its case.

An instance is not reused after a fault: commits are in doubt, RESET need not be durable, and the leader is not that of a fresh
start. That is the largest remaining cost. While a case of the replicated stand-in was labeled and checked on two cores, about
70% of the samples of busy replay threads were in starts; a start takes 0.4 s for it, 3 s for etcd and 8 s for MongoDB. Reuse
under a key prefix could shorten reduction, but not labels or minimality, which need fresh instances. It was not tried.

## The source of a connection

etcd and MongoDB tell all peers one address, so one proxy serves all sources, and must find the process that owns the
client socket. isofarm's own CPU time, in ms:

| look-up | etcd start | etcd restart | MongoDB start | MongoDB restart |
| --- | ---: | ---: | ---: | ---: |
| /proc/net/tcp for every accepted connection | 1,785 | 2,050 | 1,570 | 2,420 |
| only if the destination accepts, and without splitting every row | 530 | 250 | 1,175 | 515 |
| one sock_diag request | 285 | 95 | 585 | 265 |

Peers redial a dead node in a tight loop, and reading the table cost the kernel 25 to 90 ms with 2,700 sockets. The table
remains for a connection that sock_diag does not find.

A link is every byte from A to B, not the connections that A opened. etcd's receivers open the streams, so the other
definition would name a stall by the opposite direction.

## Smaller findings

- Listing a process tree took 17 ms, mostly to read the markers of unrelated processes. Skipping the children of non-members, and
  remembering unmarked processes, gave 8 ms. A kill signals the latest listing first, and lists afterwards.
- The watchdog took killed children for live processes, because a zombie keeps its limits. That cost 2 s at each exit until
  init reaped them; the replay tests went from 37 s to 14 s.
- A killed PostgreSQL leaves a System V segment, of which a machine has 4,096. It is removed with the lock file.
- Slots assume that an instance is small. Three nodes in every slot can exhaust the memory, and the kernel's kills would
  be reported as crashes, so clusters are limited by their measured size. Only a unit test has reached that limit.
- The fix of a lost commit is often that the commit now blocks until the fault ends it. The absence rule counted that
  as divergence, so such a case could never be fixed. Statements that overlap a fault are now exempt, and the serial run repeats the
  faults before its final read.
- The PING barrier for targets without `waits` pinged every node for each statement, and cannot work when a statement waits for
  another node. Without it, 18,741 statements on three nodes took 16.8, 18.3 and 19.7 s instead of 19.3, 19.4 and 21.3 s.

## Real databases

`isofarm run` with `faults: [kill, pause]`, and partitions for the clusters:

| target | cores | minutes | kills | pauses | stalls | result |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| RocksDB | 2 | 60 | 11,953 | 3,026 | | nothing |
| PostgreSQL, an earlier build of isofarm | 3 | 33 | 11,319 | 2,803 | | a false `hang`, three times |
| PostgreSQL | 5 | 25 | 21,232 | 5,378 | | nothing |
| H2 with `WRITE_DELAY=0` | 2 | 33 | 2,591 | 684 | | 45 sightings, 39 of them `lost-commit`; no case |
| MariaDB, MySQL | 1 | 2 | 202, 55 | 42, 11 | | nothing |
| etcd, MongoDB | 2 | 7 | 128, 29 | 15, 7 | 250, 110 | nothing |

The false hang needed no fault: VACUUM waited for a buffer pin, which the wait probe did not list yet. With the present probe its
schedule ran 20 times without it. Eight System V segments remained after both PostgreSQL campaigns; a run that ended during a pause killed its server without that removal, which is fixed.

H2's loss first looked like a missing setting. A plain JDBC loop without isofarm, which commits, halts its JVM and reopens the
file, also lost acknowledged commits, in 10 of 825 restarts. Both findings that were read came after more than 35 restarts of
one file, and neither replayed, so the bug stays a pending finding. The six sightings of other types were not examined.
