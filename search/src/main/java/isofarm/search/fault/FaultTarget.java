package isofarm.search.fault;

import isofarm.config.Campaign;
import isofarm.config.ConsistencyModel;
import isofarm.config.FaultType;
import isofarm.execution.FaultState;
import isofarm.target.TargetInfo;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What fault rounds know about the target. {@code info} has only the features that they may use.
 */
record FaultTarget(Campaign campaign, TargetInfo info, FaultState state) {
  List<Integer> listNodes() {
    return IntStream.rangeClosed(1, state.getNodeCount()).boxed().toList();
  }

  /** Returns whether a read that lacks an acknowledged write may come from a lagging replica. */
  boolean allowsStaleReads() {
    return state.getNodeCount() > 1
        && !campaign.model().implies(ConsistencyModel.STRONG_SNAPSHOT_ISOLATION);
  }

  boolean allowsAnyFault() {
    return !campaign.target().faults().isEmpty();
  }

  boolean allowsFault(FaultType type) {
    return campaign.target().faults().contains(type);
  }
}
