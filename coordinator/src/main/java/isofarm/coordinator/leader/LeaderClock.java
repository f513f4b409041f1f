package isofarm.coordinator.leader;

import java.time.Instant;

/** The leader's time sources. */
public interface LeaderClock {
  LeaderClock SYSTEM =
      new LeaderClock() {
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
}
