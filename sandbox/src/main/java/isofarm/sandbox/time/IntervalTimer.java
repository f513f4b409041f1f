package isofarm.sandbox.time;

import org.jspecify.annotations.Nullable;

/** The timer of setitimer, timer_create and timerfd_create. One on a CPU clock never expires. */
public final class IntervalTimer {
  private final NodeClock clock;
  private final int clockId;
  private final Runnable action;
  private VirtualClock.@Nullable Timer timer;
  private long interval;

  public IntervalTimer(NodeClock clock, int clockId, Runnable action) {
    this.clock = clock;
    this.clockId = clockId;
    this.action = action;
  }

  /** {@code value} 0 disarms the timer, and {@code interval} 0 makes it expire once. */
  public void setTime(long value, long interval, boolean isAbsolute) {
    disarmTimer();
    this.interval = interval;
    if (value != 0 && !NodeClock.isCpuClock(clockId)) {
      scheduleExpiration(
          clock.monotonic.getTime() + value - (isAbsolute ? clock.getValue(clockId) : 0));
      if (isAbsolute && NodeClock.isWallClock(clockId)) {
        clock.wallTimers.add(this);
      }
    }
  }

  public void disarmTimer() {
    clock.monotonic.cancelTimer(timer);
    clock.wallTimers.remove(this);
    timer = null;
  }

  /** Returns 0 if the timer is disarmed. */
  public long getRemainingTime() {
    return timer == null ? 0 : Math.max(1, timer.time() - clock.monotonic.getTime());
  }

  public long getInterval() {
    return interval;
  }

  void shiftExpiration(long distance) {
    if (timer != null) {
      clock.monotonic.cancelTimer(timer);
      scheduleExpiration(timer.time() + distance);
    }
  }

  private void scheduleExpiration(long time) {
    long expiration = Math.max(time, clock.monotonic.getTime());
    timer = clock.monotonic.addTimer(expiration, false, () -> expireTimer(expiration));
  }

  private void expireTimer(long time) {
    if (interval > 0) {
      timer = clock.monotonic.addTimer(time + interval, false, () -> expireTimer(time + interval));
    } else {
      disarmTimer();
    }
    action.run();
  }
}
