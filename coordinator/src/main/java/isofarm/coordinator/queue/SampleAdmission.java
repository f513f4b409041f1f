package isofarm.coordinator.queue;

import java.util.Map;

/**
 * Decides which of a campaign's sightings are stored beyond the first few of each fingerprint key.
 *
 * <p>The pressure is the used fraction of the backlog limit, of the storage budget, or of the key's
 * core time, whichever is highest. The required novelty grows exponentially with it. The pressure
 * therefore settles below 1, which leaves capacity for an unusual sighting, and a common one is
 * admitted whenever the pressure is low. See journal/sample-admission.md.
 */
public final class SampleAdmission {
  /** This many findings of each fingerprint key are admitted under any pressure. */
  public static final int GUARANTEED_COUNT = 3;

  /** The required novelty just above {@link #LOW_PRESSURE}. */
  private static final double LOWEST_THRESHOLD = 1e-6;

  /** Below this pressure every sighting is admitted, so that similarity never excludes one. */
  private static final double LOW_PRESSURE = 0.5;

  /** The backlog limit is one reduction per slot, and at least this. */
  private static final int MIN_BACKLOG_LIMIT = 16;

  /**
   * Permits 880 findings in 2 minutes, and 14,000 in 8 hours. A flood uses about three quarters.
   */
  private static final double FINDINGS_PER_ROOT_SECOND = 80;

  /** This many bytes count as one more finding, which limits 8 hours to 900 MB. */
  private static final double BYTES_PER_FINDING = 64 << 10;

  /**
   * One key may use half of the budget for samples. A crash costs 50 times as much to reduce as an
   * anomaly, because each reproduction needs a new instance.
   */
  private static final double KEY_BUDGET = Priority.SAMPLE.getBudget() / 2;

  private SampleAdmission() {}

  /**
   * What a campaign has stored.
   *
   * @param backlogCount the findings whose reduction a drain would wait for
   * @param reduceMillis by fingerprint key, the core time spent on reductions
   */
  public record Load(
      int findingCount,
      long byteCount,
      int backlogCount,
      int slotCount,
      double elapsedSeconds,
      Map<String, Long> reduceMillis) {
    /** Returns whether a sighting is admitted while {@code reservedCount} uploads are expected. */
    public boolean admitsSighting(String key, double novelty, int reservedCount) {
      double keyBudgetMillis =
          KEY_BUDGET
              * Math.max(1, slotCount)
              * (1000 * elapsedSeconds + CampaignQueue.CREDIT_MILLIS);
      double pressure =
          Math.max(
              (double) (backlogCount + reservedCount) / Math.max(MIN_BACKLOG_LIMIT, slotCount),
              reduceMillis.getOrDefault(key, 0L) / keyBudgetMillis);
      return novelty > Math.max(computeThreshold(pressure), computeStorageThreshold(reservedCount));
    }

    /** Returns the novelty that the storage budget requires of every key. */
    public double computeStorageThreshold(int reservedCount) {
      double storedCount = findingCount + reservedCount + byteCount / BYTES_PER_FINDING;
      return computeThreshold(
          storedCount / (FINDINGS_PER_ROOT_SECOND * Math.sqrt(1 + elapsedSeconds)));
    }
  }

  private static double computeThreshold(double pressure) {
    return pressure <= LOW_PRESSURE
        ? 0
        : Math.pow(LOWEST_THRESHOLD, Math.max(0, 1 - pressure) / (1 - LOW_PRESSURE));
  }
}
