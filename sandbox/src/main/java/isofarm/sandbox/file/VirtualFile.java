package isofarm.sandbox.file;

import static isofarm.sandbox.linux.Errno.EINVAL;
import static isofarm.sandbox.linux.Errno.ENOTTY;

import isofarm.sandbox.schedule.WaitQueue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** An emulated open file description. */
public abstract class VirtualFile {
  public final WaitQueue waitQueue = new WaitQueue();
  public boolean isNonblocking;
  final List<EpollFile.Item> epollItems = new ArrayList<>(1);
  int referenceCount;

  public abstract int getReadyEvents();

  /**
   * Copies bytes to {@code target}. Returns the length of the data, or a negated errno. The length
   * of a truncated datagram exceeds the number of bytes that were copied.
   */
  public int readData(ByteBuffer target, boolean isPeek) {
    return -EINVAL;
  }

  /** Returns the number of bytes taken, or a negated errno. The file may keep {@code bytes}. */
  public int writeData(byte[] bytes) {
    return -EINVAL;
  }

  /** Returns the value of FIONREAD, or a negated errno. */
  public int getReadableByteCount() {
    return -ENOTTY;
  }

  /** Called when the last descriptor is closed. */
  public void closeFile() {
    while (!epollItems.isEmpty()) {
      epollItems.get(0).removeItem();
    }
  }

  /** Reports that {@code events} may have become ready; it is an edge for EPOLLET. */
  public final void notifyWaiters(int events) {
    waitQueue.wakeTasks();
    for (EpollFile.Item item : epollItems) {
      item.markCandidate(PollEvents.addSynonyms(events));
    }
  }
}
