package isofarm.worker;

import java.time.Duration;
import java.time.Instant;

/** The worker's only source of time. */
public interface WorkerClock {
  WorkerClock SYSTEM =
      new WorkerClock() {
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
