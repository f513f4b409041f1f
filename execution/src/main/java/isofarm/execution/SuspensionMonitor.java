package isofarm.execution;

import isofarm.target.DaemonThreadFactory;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Detects intervals in which this process did not run, as in a paused virtual machine or container.
 * The target was then most likely suspended too, so a timeout that includes one proves no hang.
 */
final class SuspensionMonitor {
  private static final long TICK_MILLIS = 100;
  private static final long MINIMUM_SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(1);

  static final SuspensionMonitor INSTANCE = new SuspensionMonitor();

  static {
    var unused =
        Executors.newSingleThreadScheduledExecutor(new DaemonThreadFactory("suspension-monitor"))
            .scheduleWithFixedDelay(INSTANCE::recordTick, 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  private long tickNanos = System.nanoTime();
  private long suspensionNanos;
  private long suspensionEndNanos;

  private SuspensionMonitor() {}

  private synchronized void recordTick() {
    long nowNanos = System.nanoTime();
    if (nowNanos - tickNanos >= MINIMUM_SUSPENSION_NANOS) {
      suspensionNanos = nowNanos - tickNanos;
      suspensionEndNanos = nowNanos;
    }
    tickNanos = nowNanos;
  }

  /**
   * Returns whether a suspension took half of {@code timeout}, during the {@code wait} that has
   * just ended.
   */
  synchronized boolean explainsTimeout(Duration timeout, Duration wait) {
    recordTick();
    return suspensionNanos > timeout.toNanos() / 2
        && tickNanos - suspensionEndNanos < wait.toNanos();
  }
}
