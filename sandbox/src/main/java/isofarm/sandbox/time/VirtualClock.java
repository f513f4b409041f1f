package isofarm.sandbox.time;

import static isofarm.sandbox.time.Nanos.NO_DEADLINE;
import static isofarm.sandbox.time.Nanos.SECOND;

import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The monotonic time of an instance, and its timers. */
public final class VirtualClock {
  /** The uptime at which an instance starts. */
  public static final long START_TIME = 1000 * SECOND;

  /** A scheduled action. {@code sequenceNumber} orders timers with equal times. */
  public record Timer(long time, long sequenceNumber, boolean isActivity, Runnable action)
      implements Comparable<Timer> {
    @Override
    public int compareTo(Timer other) {
      int order = Long.compare(time, other.time);
      return order != 0 ? order : Long.compare(sequenceNumber, other.sequenceNumber);
    }
  }

  private final TreeSet<Timer> timers = new TreeSet<>();
  private long time = START_TIME;
  private long nextTimerTime = NO_DEADLINE;
  private long timerCount;
  private int activityCount;

  public long getTime() {
    return time;
  }

  public void setTime(long time) {
    this.time = time;
  }

  public void advanceTime(long duration) {
    time += duration;
  }

  /**
   * Schedules {@code action} for {@code time}.
   *
   * @param isActivity whether the timer ends work in progress, such as a message in flight, and so
   *     keeps the instance from being idle
   */
  public Timer addTimer(long time, boolean isActivity, Runnable action) {
    Timer timer = new Timer(time, timerCount++, isActivity, action);
    timers.add(timer);
    activityCount += isActivity ? 1 : 0;
    nextTimerTime = Math.min(nextTimerTime, time);
    return timer;
  }

  /** Does nothing for null and for a timer that has expired. */
  public void cancelTimer(@Nullable Timer timer) {
    if (timer != null && timers.remove(timer)) {
      activityCount -= timer.isActivity() ? 1 : 0;
      nextTimerTime = timers.isEmpty() ? NO_DEADLINE : timers.first().time();
    }
  }

  public long getNextTimerTime() {
    return nextTimerTime;
  }

  public boolean hasActivity() {
    return activityCount > 0;
  }

  public void runExpiredTimers() {
    while (nextTimerTime <= time) {
      Timer timer = timers.first();
      cancelTimer(timer);
      timer.action().run();
    }
  }
}
