package isofarm.search.fault;

import java.util.List;
import java.util.Map;

/**
 * Where a fault starts.
 *
 * @param peers all other nodes, in random order
 * @param sparePeers the peers that may fail together with {@code node}
 * @param commitMessageCounts by link, how many messages the commit that follows the fault is
 *     expected to send; empty if unknown
 * @param needsAllPeers whether a partition must affect all peers, so that it shows which node to
 *     restart
 * @param isSandboxed whether the faults may have steps that only the sandbox executes
 */
record FaultSite(
    int node,
    List<Integer> peers,
    List<Integer> sparePeers,
    boolean precedesCommits,
    Map<List<Integer>, Integer> commitMessageCounts,
    boolean needsAllPeers,
    boolean isSandboxed) {}
