package isofarm.coordinator.queue;

import java.util.Arrays;
import java.util.Map;

/**
 * Decides which of a campaign's sightings are stored beyond the first few of each fingerprint key.
 *
 * <p>The pressure is the used fraction of the backlog limit, of the storage budget, or of the key's
 * core time, whichever is highest. The higher it is, the higher a sighting's novelty must rank
 * among the recent offers. Capacity is therefore left for an unusual sighting, and a common one is
 * admitted whenever the pressure is low.
 */
public final class SampleAdmission {
  /** This many findings of each fingerprint key are admitted under any pressure. */
  public static final int GUARANTEED_COUNT = 3;

  private static final int WINDOW_SIZE = 1024;

  /** Below this pressure every sighting is admitted, so that similarity never excludes one. */
  private static final double LOW_PRESSURE = 0.5;

  /** The backlog limit is one reduction per slot, and at least this. */
  private static final int MIN_BACKLOG_LIMIT = 16;

  /** Permits 700 findings in 2 minutes, and 11,000 in 8 hours. */
  private static final double FINDINGS_PER_ROOT_SECOND = 64;

  /** This many bytes count as one more finding, which limits 8 hours to 700 MB. */
  private static final double BYTES_PER_FINDING = 64 << 10;

  /**
   * One key may use half of the budget for samples. A crash costs 50 times as much to reduce as an
   * anomaly, because each reproduction needs a new instance.
   */
  private static final double KEY_BUDGET = Priority.SAMPLE.getBudget() / 2;

  private final double[] recentScores = new double[WINDOW_SIZE];
  private long offerCount;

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
    /**
     * Returns the pressure once {@code reservedCount} more uploads have arrived; at 1 nothing is
     * admitted.
     */
    public double computePressure(String key, int reservedCount) {
      double keyBudgetMillis =
          KEY_BUDGET
              * Math.max(1, slotCount)
              * (1000 * elapsedSeconds + CampaignQueue.CREDIT_MILLIS);
      double storedCount = findingCount + reservedCount + byteCount / BYTES_PER_FINDING;
      double backlogPressure =
          (double) (backlogCount + reservedCount) / Math.max(MIN_BACKLOG_LIMIT, slotCount);
      double storagePressure =
          storedCount / (FINDINGS_PER_ROOT_SECOND * Math.sqrt(1 + elapsedSeconds));
      return Math.max(
          Math.max(backlogPressure, storagePressure),
          reduceMillis.getOrDefault(key, 0L) / keyBudgetMillis);
    }
  }

  /** Records an offer with the score {@code novelty}, and returns whether it is admitted. */
  public boolean admitSighting(double novelty, double pressure) {
    recentScores[(int) (offerCount++ % WINDOW_SIZE)] = novelty;
    int scoreCount = (int) Math.min(offerCount, WINDOW_SIZE);
    long rank =
        Arrays.stream(recentScores, 0, scoreCount).filter(score -> score >= novelty).count();
    // Each equal step of the pressure divides the admitted ranks by the same factor.
    return pressure < 1 && rank <= Math.pow(WINDOW_SIZE, (1 - pressure) / (1 - LOW_PRESSURE));
  }
}
