package isofarm.target.host;

import isofarm.target.TargetClock;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** The time of a target that runs outside a sandbox. */
public final class NativeClock implements TargetClock {
  public static final NativeClock INSTANCE = new NativeClock();

  private final SuspensionMonitor suspensions = SuspensionMonitor.INSTANCE;

  private NativeClock() {}

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  /** Unlike {@link Thread#sleep}, does not round to milliseconds. */
  @Override
  public void sleepNanos(long durationNanos) throws InterruptedException {
    long endNanos = getNanos() + durationNanos;
    for (long remainingNanos = durationNanos;
        remainingNanos > 0;
        remainingNanos = endNanos - getNanos()) {
      LockSupport.parkNanos(remainingNanos);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }

  @Override
  public long getRunningNanos() {
    return suspensions.getRunningNanos();
  }

  @Override
  public boolean explainsTimeout(Duration timeout, Duration wait) {
    return suspensions.explainsTimeout(timeout, wait);
  }
}
