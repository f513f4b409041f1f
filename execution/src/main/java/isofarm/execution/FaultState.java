package isofarm.execution;

import isofarm.target.NodeState;

/** A live view of the nodes and links of a run's instance. Nodes are numbered from 1. */
public interface FaultState {
  int getNodeCount();

  NodeState getNodeState(int node);

  /**
   * Returns whether the link holds traffic back now: it has a stall whose message count has passed.
   */
  boolean isStalled(int from, int to);

  /**
   * Returns how many messages {@code from} has sent to {@code to}, including those that a stall
   * holds.
   */
  long getMessageCount(int from, int to);

  /**
   * Returns whether {@code node} has served a transaction since the latest fault began or ended.
   */
  boolean isRecovered(int node);

  /**
   * Returns the time since the start of the run, from which a source can learn the target's
   * timeouts.
   */
  long getElapsedMillis();
}
