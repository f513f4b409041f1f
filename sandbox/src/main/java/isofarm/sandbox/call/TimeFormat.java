package isofarm.sandbox.call;

import static isofarm.sandbox.linux.Errno.EINVAL;
import static isofarm.sandbox.time.Nanos.MICROSECOND;
import static isofarm.sandbox.time.Nanos.SECOND;

import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.linux.ErrnoException;
import java.nio.ByteBuffer;

/** The two structures in which system calls pass a time. */
enum TimeFormat {
  TIMESPEC(1),
  TIMEVAL(MICROSECOND);

  static final int SIZE = 16;

  /** Bounds times such as Long.MAX_VALUE seconds, so that sums do not overflow. */
  private static final long MAX_SECONDS = 6_000_000_000L;

  private final long unit;

  TimeFormat(long unit) {
    this.unit = unit;
  }

  long readNanos(GuestThread thread, long address) {
    ByteBuffer time = thread.memory.readStructure(address, SIZE);
    long seconds = time.getLong(0);
    long fraction = time.getLong(8);
    // select accepts any number of microseconds.
    if (seconds < 0
        || fraction < 0
        || fraction >= (this == TIMESPEC ? SECOND : Integer.MAX_VALUE)) {
      throw new ErrnoException(EINVAL);
    }
    return Math.min(seconds, MAX_SECONDS) * SECOND + fraction * unit;
  }

  /** Does nothing if {@code address} is null. */
  void writeNanos(GuestThread thread, long address, long nanos) {
    if (address != 0) {
      thread.memory.writeLongs(address, nanos / SECOND, nanos % SECOND / unit);
    }
  }

  /** On the first attempt of a call, sets the timeout at {@code address}, unless that is null. */
  void applyTimeout(GuestThread thread, long address) {
    if (!thread.isRetry && address != 0) {
      thread.setTimeout(readNanos(thread, address));
    }
  }
}
