package isofarm.worker.load;

/**
 * Chooses the slot count. A target that mostly waits leaves cores idle, and more instances fill
 * them.
 */
public record SlotScaler(int minimum, int maximum) {
  private static final double GROWTH_CPU_LIMIT = 0.6;
  private static final double SHRINK_CPU_LIMIT = 0.9;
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
      return Math.max(minimum, current * 3 / 4);
    }
    if (cpuShare < GROWTH_CPU_LIMIT
        && memoryShare > GROWTH_MEMORY_FLOOR
        && advancingCount >= current) {
      return Math.min(maximum, current + Math.max(1, current / 2));
    }
    return current;
  }
}
