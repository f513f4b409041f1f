package isofarm.api;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The delays between the attempts of one call.
 *
 * <p>A round has one attempt for each replica, without delay. The delay between rounds is random,
 * and grows with the time since the first failure, so that a failover is noticed quickly and a long
 * outage causes little traffic.
 */
final class Backoff {
  private static final long MIN_LIMIT_MILLIS = 100;
  private static final long MAX_LIMIT_MILLIS = 5_000;
  private static final int ELAPSED_TIME_DIVISOR = 4;

  private final long startNanos = System.nanoTime();
  private final Duration retryTimeout;
  private final int endpointCount;
  private int failureCount;
  private long firstFailureMillis;

  Backoff(Duration retryTimeout, int endpointCount) {
    this.retryTimeout = retryTimeout;
    this.endpointCount = endpointCount;
  }

  /** Sleeps until the next attempt, or returns false if the retry timeout has passed. */
  boolean awaitRetry(boolean isOverloaded) throws InterruptedException {
    Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
    if (failureCount++ == 0) {
      firstFailureMillis = elapsed.toMillis();
    }
    // Each silent replica would add a whole request timeout.
    boolean isOverdue = elapsed.minus(retryTimeout).toMillis() > MAX_LIMIT_MILLIS;
    if (!isOverloaded && !isOverdue && failureCount % endpointCount != 0) {
      return true;
    }
    if (elapsed.compareTo(retryTimeout) >= 0) {
      return false;
    }
    long failingMillis = elapsed.toMillis() - firstFailureMillis;
    long limitMillis =
        Math.min(MAX_LIMIT_MILLIS, MIN_LIMIT_MILLIS + failingMillis / ELAPSED_TIME_DIVISOR);
    Thread.sleep(ThreadLocalRandom.current().nextLong(limitMillis / 2, limitMillis));
    return true;
  }
}
