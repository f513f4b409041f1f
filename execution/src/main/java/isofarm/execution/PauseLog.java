package isofarm.execution;

import isofarm.target.Deployment;
import isofarm.target.NodeState;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * The recent pauses of a run. A correct node may end itself when it finds that its lease has
 * expired or that its watchdog was not served. Such an exit is a failure of its own kind, which the
 * user can mute (journal/excused-failures.md).
 */
final class PauseLog {
  /** No lease or watchdog is shorter. */
  private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long SHUTDOWN_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Deployment deployment;
  private final Map<Integer, Long> startNanosByPausedNode = new HashMap<>();
  private final Map<Integer, Long> deadlineNanosByResumedNode = new HashMap<>();

  PauseLog(Deployment deployment) {
    this.deployment = deployment;
  }

  /**
   * Returns how long after a delay of {@code delayNanos} a node can exit because of it. A node
   * checks a timeout at least once within that timeout, and then shuts down.
   */
  static long computeReactionNanos(long delayNanos) {
    return delayNanos + SHUTDOWN_NANOS;
  }

  /** Called before {@code node} changes to {@code state}. */
  void recordState(int node, NodeState state) {
    long nowNanos = deployment.getClock().getNanos();
    Long startNanos = startNanosByPausedNode.remove(node);
    if (state == NodeState.PAUSED) {
      startNanosByPausedNode.put(node, nowNanos);
    } else if (deployment.getNodeState(node) == NodeState.KILLED) {
      deadlineNanosByResumedNode.remove(node);
    } else if (state == NodeState.RUNNING
        && startNanos != null
        && nowNanos - startNanos >= MIN_PAUSE_NANOS) {
      deadlineNanosByResumedNode.put(node, nowNanos + computeReactionNanos(nowNanos - startNanos));
    }
  }

  /**
   * Called when no node has exited. Only a sign of life ends a reaction time: an exit shows late.
   */
  void recordSurvival() {
    long nowNanos = deployment.getClock().getNanos();
    deadlineNanosByResumedNode.values().removeIf(deadlineNanos -> nowNanos - deadlineNanos > 0);
  }

  /** Called when {@code node} has executed a statement that was sent at {@code releaseNanos}. */
  void recordAnswer(int node, long releaseNanos) {
    deadlineNanosByResumedNode.computeIfPresent(
        node, (unused, deadlineNanos) -> releaseNanos - deadlineNanos > 0 ? null : deadlineNanos);
  }

  /** Returns whether nodes have exited, and each of them soon after a pause. */
  boolean isExitAfterPause() {
    int[] exitedNodes =
        IntStream.rangeClosed(1, deployment.getNodeCount()).filter(deployment::hasExited).toArray();
    return exitedNodes.length > 0
        && IntStream.of(exitedNodes).allMatch(deadlineNanosByResumedNode::containsKey);
  }
}
