package isofarm.target;

import isofarm.base.InvalidInputException;

/**
 * The directed links between the nodes of one instance. The link from A to B carries every byte
 * that A sends to B, whichever opened the connection.
 */
public interface Links {
  /** Holds the link's traffic back once {@code afterMessageCount} further messages have passed. */
  void stallLink(int from, int to, int afterMessageCount);

  /**
   * Like {@link #stallLink}, but holds only one message and the later ones of its connection. Only
   * the sandbox can do that.
   */
  default void delayMessage(int from, int to, int afterMessageCount) {
    throw new InvalidInputException("the step 'delay-message' needs the sandbox");
  }

  /** Ends a stall and delivers what it held. */
  void healLink(int from, int to);

  /** Ends a stall, discards what it held, and resets the link's connections. */
  void resetLink(int from, int to);

  /** Returns whether the link has a stall, which may still be waiting for its message count. */
  boolean hasStall(int from, int to);

  /**
   * Returns how many bytes {@code from} has sent to {@code to}, including those that a stall holds.
   */
  long getByteCount(int from, int to);

  long getMessageCount(int from, int to);
}
