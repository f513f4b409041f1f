package isofarm.sandbox.file;

import static isofarm.sandbox.file.PollEvents.POLLIN;
import static isofarm.sandbox.linux.Errno.EAGAIN;
import static isofarm.sandbox.linux.Errno.EINVAL;

import isofarm.sandbox.time.IntervalTimer;
import isofarm.sandbox.time.NodeClock;
import java.nio.ByteBuffer;

/** A timerfd. */
public final class TimerFile extends VirtualFile {
  public final IntervalTimer timer;
  private long expirationCount;

  public TimerFile(NodeClock clock, int clockId) {
    timer = new IntervalTimer(clock, clockId, this::countExpiration);
  }

  public void discardExpirations() {
    expirationCount = 0;
  }

  private void countExpiration() {
    expirationCount++;
    notifyWaiters(POLLIN);
  }

  @Override
  public int getReadyEvents() {
    return expirationCount > 0 ? POLLIN : 0;
  }

  @Override
  public int readData(ByteBuffer target, boolean isPeek) {
    if (target.remaining() < Long.BYTES) {
      return -EINVAL;
    } else if (expirationCount == 0) {
      return -EAGAIN;
    }
    target.putLong(expirationCount);
    expirationCount = 0;
    return Long.BYTES;
  }

  @Override
  public void closeFile() {
    super.closeFile();
    timer.disarmTimer();
  }
}
