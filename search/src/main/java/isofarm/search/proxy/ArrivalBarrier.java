package isofarm.search.proxy;

import java.util.concurrent.TimeUnit;

/**
 * Delays scheduling while clients may still be connecting: after the number of connections changes,
 * until it is the expected one or has been stable for a timeout. The stable number becomes the
 * expected one. Each expiry halves the timeout, which bounds the total delay of a run.
 */
final class ArrivalBarrier {
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A client that reconnects is already running, so it needs less time than one that starts. */
  private static final int RECONNECTION_TIMEOUT_DIVISOR = 4;

  private final int configuredCount;
  private boolean requiresConfiguredCount;
  private int expectedCount;
  private int connectionCount;
  private long timeoutNanos;
  private long deadlineNanos;

  ArrivalBarrier(ProxySettings settings) {
    configuredCount = settings.sessionCount();
    requiresConfiguredCount = settings.requiresAllSessions();
    expectedCount = configuredCount;
    timeoutNanos = settings.idleTimeout().toNanos();
  }

  void recordArrival() {
    connectionCount++;
    deadlineNanos = System.nanoTime() + timeoutNanos;
  }

  void recordDeparture() {
    if (--connectionCount == 0) {
      expectedCount = configuredCount;
    }
    deadlineNanos =
        System.nanoTime()
            + Math.max(timeoutNanos / RECONNECTION_TIMEOUT_DIVISOR, MIN_TIMEOUT_NANOS);
  }

  boolean isOpen() {
    if (connectionCount == 0 || (requiresConfiguredCount && connectionCount < configuredCount)) {
      return false;
    }
    if (connectionCount != expectedCount) {
      if (System.nanoTime() - deadlineNanos < 0) {
        return false;
      }
      expectedCount = connectionCount;
      timeoutNanos = Math.max(timeoutNanos / 2, MIN_TIMEOUT_NANOS);
    }
    return true;
  }

  /** Records that a statement was released, after which clients are free to leave. */
  void recordRelease() {
    requiresConfiguredCount = false;
  }
}
