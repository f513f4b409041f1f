package isofarm.execution;

/** A live view of the nodes and links of a run's instance. Nodes are numbered from 1. */
public interface FaultState {
  int getNodeCount();

  /** Returns whether steps must record every wait and probe, so that a replay is exact. */
  default boolean isSandboxed() {
    return false;
  }

  /**
   * Returns how many messages {@code from} has sent to {@code to}, including those that a stall
   * holds.
   */
  long getMessageCount(int from, int to);

  /** A stall holds nothing if the nodes communicate by other means, such as Unix sockets. */
  default boolean hasLinkTraffic() {
    for (int from = 1; from <= getNodeCount(); from++) {
      for (int to = 1; to <= getNodeCount(); to++) {
        if (from != to && getMessageCount(from, to) > 0) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns the leader, or 0 if none is recognized within {@code timeoutMillis}. Commits
   * transactions outside the history.
   */
  int findLeader(int timeoutMillis);

  /**
   * Returns how much of an optional sleep of {@code millis} the run can afford, and charges that.
   * Only a sandbox affords any.
   */
  default int reserveSleepMillis(int millis) {
    return 0;
  }

  /**
   * Returns the node that is expected to serve a transaction that is sent to {@code node}. That is
   * another one if {@code node} has refused such a transaction, and the target has recovered.
   */
  default int findServingNode(int node, boolean isReadOnly) {
    return node;
  }

  /** Returns whether a refusal has moved {@code session} from the node to which it connected. */
  default boolean isRedirected(int session) {
    return false;
  }

  /** Reads the target time. */
  long getClockMillis();

  /**
   * Waits up to {@code timeoutMillis} until {@code node} commits a transaction outside the history.
   */
  void awaitService(int node, int timeoutMillis);
}
