package isofarm.base;

import java.time.Duration;
import java.time.Instant;

/** The monotonic clock and the wall clock, which simulations replace. */
public interface TimeSource {
  TimeSource SYSTEM =
      new TimeSource() {
        @Override
        public long getNanos() {
          return System.nanoTime();
        }

        @Override
        public Instant getWallTime() {
          return Instant.now();
        }
      };

  /** Returns a monotonic time with an arbitrary origin. */
  long getNanos();

  Instant getWallTime();

  default boolean hasElapsed(long startNanos, Duration duration) {
    return Duration.ofNanos(getNanos() - startNanos).compareTo(duration) >= 0;
  }
}
