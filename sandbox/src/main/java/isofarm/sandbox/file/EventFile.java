package isofarm.sandbox.file;

import static isofarm.sandbox.file.PollEvents.POLLIN;
import static isofarm.sandbox.file.PollEvents.POLLOUT;
import static isofarm.sandbox.linux.Errno.EAGAIN;
import static isofarm.sandbox.linux.Errno.EINVAL;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** An eventfd. */
public final class EventFile extends VirtualFile {
  private static final long MAX_COUNTER = -2;

  private final boolean isSemaphore;

  /** Unsigned. */
  private long counter;

  public EventFile(long counter, boolean isSemaphore) {
    this.counter = counter;
    this.isSemaphore = isSemaphore;
  }

  @Override
  public int getReadyEvents() {
    return (counter != MAX_COUNTER ? POLLOUT : 0) | (counter != 0 ? POLLIN : 0);
  }

  @Override
  public int readData(ByteBuffer target, boolean isPeek) {
    if (target.remaining() < Long.BYTES) {
      return -EINVAL;
    } else if (counter == 0) {
      return -EAGAIN;
    }
    long value = isSemaphore ? 1 : counter;
    target.putLong(value);
    counter -= value;
    notifyWaiters(POLLOUT);
    return Long.BYTES;
  }

  @Override
  public int writeData(byte[] bytes) {
    long value =
        bytes.length < Long.BYTES
            ? -1
            : ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getLong();
    if (value == -1) {
      return -EINVAL;
    } else if (Long.compareUnsigned(value, MAX_COUNTER - counter) > 0) {
      return -EAGAIN;
    }
    counter += value;
    notifyWaiters(POLLIN);
    return Long.BYTES;
  }
}
