package isofarm.coordinator.state;

import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.LogEntry;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The time during which the cluster has had a leader: the sum of the log entries' steps, which
 * leaders measure on their monotonic clocks. No live worker expires because of an outage or a
 * skewed clock, and a dead worker's silence carries over to the next leader.
 */
@Stored
final class ClusterClock {
  private long millis;
  private Instant wallTime = Instant.EPOCH;

  /** The agreed time of the last tick that had one, minus {@link #millis}. */
  private @Nullable Long agreedOffsetMillis;

  /** Continues the last time on which the cluster's clocks agreed. It lags after an outage. */
  Instant getAgreedTime() {
    return agreedOffsetMillis == null
        ? wallTime
        : Instant.ofEpochMilli(agreedOffsetMillis + millis);
  }

  /** Returns the start of a retention period that begins now. No single wrong clock shortens it. */
  Instant getRetentionStart() {
    return Collections.max(List.of(wallTime, getAgreedTime()));
  }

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
    if (entry.command() instanceof Command.Tick tick && tick.agreedTime() != null) {
      agreedOffsetMillis = tick.agreedTime().toEpochMilli() - millis;
    }
    if (entry.command() instanceof Command.Tick || entry.time().isAfter(wallTime)) {
      wallTime = entry.time();
    }
  }
}
