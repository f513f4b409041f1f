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

  /**
   * Returns the leader, or 0 if the link traffic shows none within {@code timeoutMillis}. Commits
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

  /** Reads the target time. */
  long getClockMillis();

  /**
   * Waits up to {@code timeoutMillis} until {@code node} commits a transaction outside the history.
   */
  void awaitService(int node, int timeoutMillis);
}
