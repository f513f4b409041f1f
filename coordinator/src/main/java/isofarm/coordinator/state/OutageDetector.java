package isofarm.coordinator.state;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cluster time of the latest outage. That clock stands still without a running leader, so
 * it understates the age of everything before an outage. An instance serves one leader's term.
 */
final class OutageDetector {
  private static final long MIN_OUTAGE_MILLIS = 5_000;

  private @Nullable Long outageMillis;
  private @Nullable Instant previousTime;
  private long previousMillis;

  /** Records a tick, and returns the cluster time of the latest outage or of the term's start. */
  long recordTick(long nowMillis, @Nullable Instant agreedTime) {
    if (outageMillis == null) {
      outageMillis = nowMillis;
    } else if (agreedTime != null
        && previousTime != null
        && agreedTime.isAfter(
            previousTime.plusMillis(nowMillis - previousMillis + MIN_OUTAGE_MILLIS))) {
      outageMillis = previousMillis;
    }
    if (agreedTime != null) {
      previousTime = agreedTime;
      previousMillis = nowMillis;
    }
    return outageMillis;
  }
}
