package isofarm.worker.load;

/**
 * Chooses the slot count. A target that mostly waits leaves cores idle, and more instances fill
 * them.
 */
public record SlotScaler(int minimum, int maximum) {
  private static final double TARGET_CPU_SHARE = 0.9;
  private static final double SHRINK_CPU_LIMIT = 0.97;
  static final double GROWTH_MEMORY_FLOOR = 0.4;
  private static final double SHRINK_MEMORY_FLOOR = 0.2;

  /**
   * Returns the next slot count.
   *
   * @param advancingCount the tasks that made progress since the last call; an instance that is
   *     still starting has not shown its cost yet
   * @param cpuShare the busy share of the cores
   * @param memoryShare the available share of the memory
   */
  public int chooseSlotCount(int current, int advancingCount, double cpuShare, double memoryShare) {
    if (cpuShare > SHRINK_CPU_LIMIT || memoryShare < SHRINK_MEMORY_FLOOR) {
      return Math.max(minimum, current * 7 / 8);
    }
    if (memoryShare > GROWTH_MEMORY_FLOOR && 4 * advancingCount >= 3 * current) {
      int fillingCount =
          (int) (Math.min(current, advancingCount) * Math.min(2, TARGET_CPU_SHARE / cpuShare));
      return Math.min(maximum, Math.max(current, fillingCount));
    }
    return current;
  }
}
