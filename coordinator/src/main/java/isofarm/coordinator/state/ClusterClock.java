package isofarm.coordinator.state;

import java.time.Duration;
import java.time.Instant;

/**
 * The time during which the cluster has had a leader.
 *
 * <p>It advances by the differences between the timestamps of consecutive commands, each limited to
 * a maximum step. A leader change, an outage or a skewed clock therefore adds at most one step: no
 * live worker expires because of it, and a dead worker's silence carries over to the next leader.
 */
@Stored
final class ClusterClock {
  private static final long MAX_STEP_MILLIS = 5_000;

  private long millis;
  private Instant wallTime = Instant.EPOCH;

  long getMillis() {
    return millis;
  }

  /** Returns the leader's wall clock, which serves only deadlines, retention and display. */
  Instant getWallTime() {
    return wallTime;
  }

  /**
   * Advances to the timestamp of a command. Only a tick can show that the leader's clock is behind:
   * another command is stamped before its blobs are replicated, which can take any time.
   */
  void advanceClock(Instant time, boolean isTick, Duration leaseTimeout) {
    long maxStep = Math.min(MAX_STEP_MILLIS, leaseTimeout.toMillis() / 4);
    long step = time.toEpochMilli() - wallTime.toEpochMilli();
    // Concurrent commands can be slightly out of order. Following them would count time twice.
    if (step > 0 || (isTick && step < -MAX_STEP_MILLIS)) {
      wallTime = time;
      millis += Math.max(0, Math.min(step, maxStep));
    }
  }
}
