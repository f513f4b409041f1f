/**
 * Injects faults into ordinary rounds, and places their sessions on nodes
 * (journal/fault-injector.md).
 *
 * <p>An outage costs the target's timeouts, which are as long as thousands of statements. So each
 * {@link isofarm.search.fault.Outage} starts about ten independent rounds, holds each of them
 * before a commit, and releases those commits around the first fault. For example:
 *
 * <pre>
 * rounds A to J run up to a commit
 * A and B commit
 * stall the links of node 1
 * C to J commit, and some of them block
 * load: some rounds continue, new ones start, and probes read on every node
 * await the failover
 * load
 * heal the links
 * load
 * await recovery, finish all rounds, read their keys
 * </pre>
 *
 * <p>A new kind of fault is one {@link isofarm.search.fault.FaultKind}.
 *
 * <p>A partition cuts one or both directions, to one peer or to all. In the sandbox, a killed or
 * paused node can also return behind a partition, and most of a cluster's outages are sequences of
 * up to six faults with only a few short transactions between them.
 *
 * <p>Some outages end at once, some after a failover, and some after the longest timeout. The first
 * runs of a campaign measure those two times. In a native run, steps depend on traffic and time, so
 * only the schedule repeats it, and not the seed.
 *
 * <h2>Probes</h2>
 *
 * <p>A probe is a transaction on keys with the prefix {@code ~probe:}, which the checker does not
 * see. On a single node it only reads. In a cluster it writes, and isofarm commits one at these
 * points:
 *
 * <ul>
 *   <li>on each node, before the first step;
 *   <li>on the node of each {@code await-recovery} step;
 *   <li>on each node that reaches a majority, at each step that records the leader.
 * </ul>
 *
 * <p>A bug can need such a commit, for example one that appears only on a node that has committed
 * before its restart. isofarm therefore replays each sandboxed anomaly again without probes. If it
 * then needs a further commit, the case gets that transaction as steps, and its {@code seed} step
 * says "without probes". Any other case of a cluster says that it may need its probes. An exported
 * script sends probes at the same points, and a client of your own should too.
 *
 * <h2>Roles</h2>
 *
 * <p>If the nodes use the proxies, isofarm recognizes the leader: it commits 16 KiB under {@code
 * ~probe:} keys through each node, and sees which node sends the data to its peers every time. A
 * step then records it, and pages say "the leader" or "a follower".
 *
 * <p>A replay gives the recorded node number to whichever node leads. If a fault elects another
 * node than in the case, the two exchange their later steps. Where that cannot help, as under a
 * partial partition, or no node leads, and the replies differ, the replay ends its faults and tries
 * again on new keys, up to eight times in all.
 *
 * <p>With a leader for each shard, or none, no role is recorded. A case that depends on the
 * placement of its keys, or on a replica's lag, then has the field {@code rotate}: one replay runs
 * its steps up to {@code count} times, each time on new keys and on the next nodes, until the
 * replies equal the recorded ones. Labels count whole replays, each on a fresh instance.
 *
 * <p>An exported script recognizes no leader and does not rotate, so it reproduces such a case only
 * in some of its runs, and never exits 0.
 */
@NullMarked
package isofarm.search.fault;

import org.jspecify.annotations.NullMarked;
