package isofarm.target.network;

import java.util.concurrent.atomic.AtomicLong;

/** The state of the traffic from one node to another. Only the proxy thread changes it. */
final class Link {
  private static final long NO_STALL = Long.MAX_VALUE;

  private final AtomicLong messageCount = new AtomicLong();
  private final AtomicLong byteCount = new AtomicLong();

  /** The number of the first message that a stall holds. Messages are numbered from 0. */
  private volatile long firstHeldMessage = NO_STALL;

  /** Counts a message and returns its number. */
  long recordMessage(int messageByteCount) {
    byteCount.addAndGet(messageByteCount);
    return messageCount.getAndIncrement();
  }

  long getByteCount() {
    return byteCount.get();
  }

  long getMessageCount() {
    return messageCount.get();
  }

  boolean holdsMessage(long messageNumber) {
    return messageNumber >= firstHeldMessage;
  }

  /** A second stall releases nothing that the first holds. */
  void beginStall(int afterMessageCount) {
    long previous = firstHeldMessage;
    firstHeldMessage = Math.min(previous, getMessageCount() + afterMessageCount);
  }

  void endStall() {
    firstHeldMessage = NO_STALL;
  }

  boolean hasStall() {
    return firstHeldMessage != NO_STALL;
  }
}
