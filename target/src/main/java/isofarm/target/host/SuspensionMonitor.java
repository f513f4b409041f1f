package isofarm.target.host;

import isofarm.target.DaemonThreadFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Detects intervals in which this process did not run, as in a paused virtual machine or container.
 * The target was then most likely suspended too, so a timeout that includes one proves no hang.
 */
final class SuspensionMonitor {
  private static final long TICK_MILLIS = 100;
  private static final long MINIMUM_SUSPENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** This many suspensions take over eight minutes. */
  private static final int MAX_SUSPENSION_COUNT = 1000;

  static final SuspensionMonitor INSTANCE = new SuspensionMonitor(System::nanoTime);

  static {
    var unused =
        Executors.newSingleThreadScheduledExecutor(new DaemonThreadFactory("suspension-monitor"))
            .scheduleWithFixedDelay(INSTANCE::recordTick, 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  private record Suspension(long durationNanos, long endNanos) {}

  private final LongSupplier clock;
  private final Deque<Suspension> suspensions = new ArrayDeque<>();
  private long tickNanos;
  private long suspendedNanos;

  SuspensionMonitor(LongSupplier clock) {
    this.clock = clock;
    tickNanos = clock.getAsLong();
  }

  private synchronized void recordTick() {
    long nowNanos = clock.getAsLong();
    if (nowNanos - tickNanos >= MINIMUM_SUSPENSION_NANOS) {
      suspendedNanos += nowNanos - tickNanos;
      suspensions.add(new Suspension(nowNanos - tickNanos, nowNanos));
      if (suspensions.size() > MAX_SUSPENSION_COUNT) {
        suspensions.removeFirst();
      }
    }
    tickNanos = nowNanos;
  }

  /** Returns a monotonic time that does not advance during suspensions. */
  synchronized long getRunningNanos() {
    recordTick();
    return tickNanos - suspendedNanos;
  }

  /**
   * Returns whether suspensions took half of {@code timeout}, during the {@code wait} that has just
   * ended.
   */
  synchronized boolean explainsTimeout(Duration timeout, Duration wait) {
    recordTick();
    return suspensions.stream()
            .filter(suspension -> tickNanos - suspension.endNanos() < wait.toNanos())
            .mapToLong(Suspension::durationNanos)
            .sum()
        > timeout.toNanos() / 2;
  }
}
