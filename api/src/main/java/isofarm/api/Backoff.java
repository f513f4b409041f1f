package isofarm.api;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The delays between the attempts of one call.
 *
 * <p>Each replica is tried once without delay. Later delays are uniformly random below a limit that
 * grows with the time spent, so that a failover is noticed quickly and a long outage causes little
 * traffic.
 */
final class Backoff {
  private static final long MIN_LIMIT_MILLIS = 100;
  private static final long MAX_LIMIT_MILLIS = 5_000;
  private static final int ELAPSED_TIME_DIVISOR = 4;

  private final long startNanos = System.nanoTime();
  private final Duration retryTimeout;
  private int immediateRetryCount;

  Backoff(Duration retryTimeout, int endpointCount) {
    this.retryTimeout = retryTimeout;
    this.immediateRetryCount = endpointCount - 1;
  }

  /** Sleeps until the next attempt, or returns false if the retry timeout has passed. */
  boolean awaitRetry(boolean isOverloaded) throws InterruptedException {
    Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
    // Each silent replica would add a whole request timeout.
    boolean isOverdue = elapsed.minus(retryTimeout).toMillis() > MAX_LIMIT_MILLIS;
    if (!isOverloaded && !isOverdue && immediateRetryCount-- > 0) {
      return true;
    }
    if (elapsed.compareTo(retryTimeout) >= 0) {
      return false;
    }
    long limitMillis =
        Math.min(MAX_LIMIT_MILLIS, MIN_LIMIT_MILLIS + elapsed.toMillis() / ELAPSED_TIME_DIVISOR);
    Thread.sleep(ThreadLocalRandom.current().nextLong(limitMillis));
    return true;
  }
}
