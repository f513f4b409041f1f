package isofarm.sandbox.time;

import static isofarm.sandbox.linux.Errno.EINVAL;
import static isofarm.sandbox.time.Nanos.SECOND;

import isofarm.sandbox.linux.ErrnoException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The clocks of clock_gettime(2) on one node. Only its wall clock differs from other nodes'. */
public final class NodeClock {
  public static final int CLOCK_REALTIME = 0;
  public static final int CLOCK_MONOTONIC = 1;
  public static final int CLOCK_PROCESS_CPUTIME_ID = 2;

  /** The wall clock at uptime 0: a time in March 2030. */
  public static final long BOOT_WALL_TIME = 1_900_000_000L * SECOND;

  private static final int CLOCK_THREAD_CPUTIME_ID = 3;
  private static final int CLOCK_REALTIME_COARSE = 5;
  private static final int CLOCK_REALTIME_ALARM = 8;
  private static final int CLOCK_TAI = 11;

  /** A CPU time clock runs this many times slower than the monotonic clock. */
  private static final int CPU_TIME_DIVISOR = 100;

  public final VirtualClock monotonic;

  /** The timers that expire at a time of the wall clock. */
  final Set<IntervalTimer> wallTimers = new LinkedHashSet<>();

  private long wallOffset = BOOT_WALL_TIME;

  public NodeClock(VirtualClock monotonic) {
    this.monotonic = monotonic;
  }

  public static boolean isWallClock(int clockId) {
    return clockId == CLOCK_REALTIME
        || clockId == CLOCK_REALTIME_COARSE
        || clockId == CLOCK_REALTIME_ALARM
        || clockId == CLOCK_TAI;
  }

  public static boolean isCpuClock(int clockId) {
    return clockId < 0 || clockId == CLOCK_PROCESS_CPUTIME_ID || clockId == CLOCK_THREAD_CPUTIME_ID;
  }

  public long getValue(int clockId) {
    if (clockId > CLOCK_TAI) {
      throw new ErrnoException(EINVAL);
    } else if (isCpuClock(clockId)) {
      return (monotonic.getTime() - VirtualClock.START_TIME) / CPU_TIME_DIVISOR;
    }
    return monotonic.getTime() + (isWallClock(clockId) ? wallOffset : 0);
  }

  /** Returns the difference between the wall clock and the monotonic clock. */
  public long getWallOffset() {
    return wallOffset;
  }

  public void stepWallClock(long distance) {
    wallOffset += distance;
    List.copyOf(wallTimers).forEach(timer -> timer.shiftExpiration(-distance));
  }
}
