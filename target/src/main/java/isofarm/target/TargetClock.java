package isofarm.target;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Target time, which governs statements, timeouts and recoveries. Leases and budgets use host time,
 * {@link isofarm.base.TimeSource}. The two differ in a sandbox, where time passes only while a
 * client waits.
 */
public interface TargetClock {
  /** Returns a monotonic time with an arbitrary origin. */
  long getNanos();

  /** Lets the target run for {@code durationNanos}. */
  void sleepNanos(long durationNanos) throws InterruptedException;

  default void sleepMillis(long durationMillis) throws InterruptedException {
    sleepNanos(TimeUnit.MILLISECONDS.toNanos(durationMillis));
  }

  /**
   * Lets the target run until {@code condition} holds, and returns whether it does within {@code
   * timeoutNanos}. Only a sandbox can end the wait early.
   */
  default boolean sleepUntil(BooleanSupplier condition, long timeoutNanos)
      throws InterruptedException {
    sleepNanos(timeoutNanos);
    return condition.getAsBoolean();
  }

  /** Returns how many events a sandbox has handled, which measures its cost; 0 for real time. */
  default long getEventCount() {
    return 0;
  }

  /** Returns the user CPU time of a sandbox's living processes; 0 for real time. */
  default long measureCpuNanos() {
    return 0;
  }

  /** Returns a monotonic time that does not advance while the whole host is suspended. */
  default long getRunningNanos() {
    return getNanos();
  }

  /** Sleeps for {@code durationMillis} of {@link #getRunningNanos}. */
  default void sleepRunningMillis(long durationMillis) throws InterruptedException {
    long remainingNanos = TimeUnit.MILLISECONDS.toNanos(durationMillis);
    long endNanos = getRunningNanos() + remainingNanos;
    while (remainingNanos > 0) {
      sleepNanos(remainingNanos);
      remainingNanos = endNanos - getRunningNanos();
    }
  }

  /**
   * Returns whether suspensions of the host took half of {@code timeout}, during the {@code wait}
   * that has just ended.
   */
  default boolean explainsTimeout(Duration timeout, Duration wait) {
    return false;
  }
}
