package isofarm.execution;

/**
 * What a {@link RaceTimer} has achieved.
 *
 * @param refusalCount the races in which the system refused to suspend the outer statement's thread
 * @param overlapCount the inner statements that completed while the outer one was suspended
 */
public record RaceCounts(int raceCount, int suspensionCount, int refusalCount, int overlapCount) {
  private static final int DECISIVE_RACE_COUNT = 200;

  /** An outer statement that waits for a lock seems to overlap if the wrong thread is suspended. */
  private static final double SPURIOUS_OVERLAP_SHARE = 0.02;

  public int computeSuspendedPercent() {
    return 100 * suspensionCount / Math.max(1, raceCount);
  }

  /**
   * Returns whether the system forbids suspensions. Single ones also fail because a thread exited.
   */
  public boolean showsRefusal() {
    return refusalCount > suspensionCount;
  }

  /** Returns whether the target has shown that one thread executes all its statements. */
  public boolean showsSerialTarget() {
    return raceCount >= DECISIVE_RACE_COUNT
        && overlapCount + refusalCount < SPURIOUS_OVERLAP_SHARE * raceCount;
  }
}
