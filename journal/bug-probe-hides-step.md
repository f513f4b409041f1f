# A case of a cluster can need the commit of a probe

- **Symptom:** with `last-id-reused`, a 1-minimal case lacks the commit before the kill that the bug needs.
- **Cause:** every replay on a cluster commits probes: at its start, at each recovery, and to find the leader.
- **State:** fixed for sandboxed anomalies (`ProbeCommitTest`). Open for other cases (`RoleReplayTest.replayCommitsOnlyTheWritesOfItsRequests`).

The earlier options are in [truthful-titles.md](truthful-titles.md). The sandbox adds these:

| option | judgement |
| --- | --- |
| Recognize the leader from heartbeats | Some targets send them between all nodes, and the probe at the start would remain. |
| Probe in a second sandbox with the same seed | Exact, but doubles the starts of every replay, and rules out reused instances. |
| Shrink everything without probes | A case that needs a role would fail under only some seeds, and each replay would be a start. |
| Replay only the finished case without probes | Chosen. |

`ProbeReplacement` turns each probe of the minimal case into a sleep of 2 s or of the case's timeout for a failover, and searches up to 3 seeds, or 8 if the case has a role. A hit leaves the case as it is, so an ordinary case
should pay one start, or about three if it needs a role. After 8 misses, each probe also becomes a transaction on each node. If that fails under some seed, the added steps are reduced
under it, and the result gets the usual check of its removals and a label of its own. It keeps the cause that was found with probes. It replaces the case only if an added transaction
remains, so 8 unlucky seeds cost time but change nothing.

One case of `last-id-reused` gained one transaction of one write on the killed node, lost its sleep, and failed under 4 of 4 other seeds. That took about 60 further
replays, each of them a start, after the 116 of its shrink, of which 23 were starts.

The seeds of one start all have the same first leader, so both searches missed in most cases with a role. Such a case now gets two seeds for each rotation of its nodes
([fault-latency.md](fault-latency.md)).

A cluster that needs over 3 s for an election can miss in both searches, and then keeps its case with probes. So does a hang or an error reply, which counts only after a probe has shown the recovery.
