package isofarm.worker.load;

import java.util.List;
import java.util.function.DoubleSupplier;

/**
 * Chooses how many instances a slot starts at once. Starts that mostly wait overlap at no cost;
 * starts that compute would only delay the first.
 */
public final class StartConcurrency {
  /** The count doubles after a batch with a lower busy share, and halves after any other. */
  private static final double TARGET_BUSY_SHARE = 0.8;

  /** Below this share it doubles twice. On two cores, a new coordinator alone takes half. */
  private static final double LOW_BUSY_SHARE = 0.65;

  private final DoubleSupplier busyShare;
  private final DoubleSupplier memoryShare;
  private int nextCount = 1;

  /** Starts up to {@code count} instances at once, and returns how many it started. */
  public interface Starter {
    int startInstances(int count) throws InterruptedException;
  }

  /**
   * Creates the policy of one slot.
   *
   * @param busyShare the busy share of the slot's cores since the previous call
   * @param memoryShare the available share of the memory
   */
  public StartConcurrency(DoubleSupplier busyShare, DoubleSupplier memoryShare) {
    this.busyShare = busyShare;
    this.memoryShare = memoryShare;
  }

  public static StartConcurrency createSerial() {
    return new StartConcurrency(() -> 1, () -> 1);
  }

  public static StartConcurrency forCores(List<Integer> cores) {
    return new StartConcurrency(
        new CoreLoad(cores)::measureBusyShare, MachineLoad::measureMemoryShare);
  }

  /** Calls {@code starter} with a count from 1 to {@code maxCount}, and measures its load. */
  public void startBatch(int maxCount, Starter starter) throws InterruptedException {
    int count = Math.min(maxCount, nextCount);
    boolean overlaps = count > 1 && memoryShare.getAsDouble() > SlotScaler.GROWTH_MEMORY_FLOOR;
    var unused = busyShare.getAsDouble();
    int startedCount = starter.startInstances(overlaps ? count : 1);
    if (startedCount > 0) {
      double share = busyShare.getAsDouble();
      nextCount =
          share < TARGET_BUSY_SHARE
              ? Math.max(nextCount, (share < LOW_BUSY_SHARE ? 4 : 2) * startedCount)
              : Math.max(1, startedCount / 2);
    }
  }
}
