package isofarm.execution;

/**
 * Learns how many PINGs can overtake a statement that is not blocked; on an event loop, none can.
 * Unlike a timeout, that number does not grow when a garbage collection stops the whole target.
 */
final class PingBarrier {
  /** If more PINGs than this overtake, statements are slow enough for a timeout to be cheaper. */
  private static final int MAX_OVERTAKING_COUNT = 4;

  /** A target that never blocks is never sent these PINGs. */
  private static final int BLOCKED_COUNT_BEFORE_USE = 4;

  private static final int BLOCKED_COUNT_BEFORE_TRUST = 64;
  private static final double PEAK_DECAY = 1 - 1.0 / 256;

  private int blockedCount;
  private double peakOvertakingCount;

  /** Returns how many PINGs to send before any timeout; 0 if they tell nothing. */
  int getPingCount() {
    return blockedCount < BLOCKED_COUNT_BEFORE_USE || peakOvertakingCount > MAX_OVERTAKING_COUNT
        ? 0
        : 1 + (int) (2 * peakOvertakingCount);
  }

  /** Returns whether a statement without a reply after {@link #getPingCount} counts as blocked. */
  boolean isTrusted() {
    return blockedCount >= BLOCKED_COUNT_BEFORE_TRUST && getPingCount() > 0;
  }

  void recordReply(int overtakingCount) {
    peakOvertakingCount = Math.max(peakOvertakingCount, overtakingCount);
  }

  /** Records a reply that all PINGs overtook. */
  void recordMissedReply() {
    recordReply(2 * getPingCount());
  }

  void recordBlockedStatement() {
    blockedCount++;
    peakOvertakingCount *= PEAK_DECAY;
  }
}
