package isofarm.coordinator.queue;

/**
 * The core time of a set of leases, in constant space.
 *
 * @param coreCount the cores of the leases that have not ended
 * @param offsetMillis the sum of the leases' end times minus that of their start times, each
 *     weighted by its cores
 */
public record CoreUsage(int coreCount, long offsetMillis) {
  public static final CoreUsage ZERO = new CoreUsage(0, 0);

  /**
   * Returns the usage after a lease starts at {@code nowMillis}, or ends if {@code addedCount} is
   * negative.
   */
  public CoreUsage addCores(int addedCount, long nowMillis) {
    return new CoreUsage(coreCount + addedCount, offsetMillis - addedCount * nowMillis);
  }

  public CoreUsage addUsage(CoreUsage other) {
    return new CoreUsage(coreCount + other.coreCount, offsetMillis + other.offsetMillis);
  }

  public long computeCoreMillis(long nowMillis) {
    return offsetMillis + coreCount * nowMillis;
  }
}
