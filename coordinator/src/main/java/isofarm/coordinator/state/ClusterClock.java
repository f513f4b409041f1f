package isofarm.coordinator.state;

import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.LogEntry;
import java.time.Instant;

/**
 * The time during which the cluster has had a leader: the sum of the log entries' steps, which
 * leaders measure on their monotonic clocks. No live worker expires because of an outage or a
 * skewed clock, and a dead worker's silence carries over to the next leader.
 */
@Stored
final class ClusterClock {
  private long millis;
  private Instant wallTime = Instant.EPOCH;

  long getMillis() {
    return millis;
  }

  /** Returns the leader's wall clock, which serves only retention and display. */
  Instant getWallTime() {
    return wallTime;
  }

  /** Only a tick sets the wall clock back: an upload is stamped before its blobs are replicated. */
  void advanceClock(LogEntry entry) {
    millis += entry.elapsedMillis();
    if (entry.command() instanceof Command.Tick || entry.time().isAfter(wallTime)) {
      wallTime = entry.time();
    }
  }
}
