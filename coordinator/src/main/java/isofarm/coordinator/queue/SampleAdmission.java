package isofarm.coordinator.queue;

import java.util.Arrays;

/**
 * Decides which of a campaign's sightings are stored beyond the first few of each fingerprint key.
 *
 * <p>The pressure is the used fraction of the backlog limit or of the storage budget. The higher it
 * is, the higher a sighting's novelty must rank among the recent offers. Capacity is therefore left
 * for an unusual sighting, and a common one is admitted whenever the pressure is low.
 */
public final class SampleAdmission {
  /** This many findings of each fingerprint key are admitted under any pressure. */
  public static final int GUARANTEED_COUNT = 3;

  private static final int WINDOW_SIZE = 1024;

  /** Below this pressure every sighting is admitted, so that similarity never excludes one. */
  private static final double LOW_PRESSURE = 0.25;

  /** The backlog limit is one reduction per slot, and at least this. */
  private static final int MIN_BACKLOG_LIMIT = 16;

  /** Permits 700 findings in 2 minutes, and 11,000 in 8 hours. */
  private static final double FINDINGS_PER_ROOT_SECOND = 64;

  /** This many bytes count as one more finding, which limits 8 hours to 700 MB. */
  private static final double BYTES_PER_FINDING = 64 << 10;

  private final double[] recentScores = new double[WINDOW_SIZE];
  private long offerCount;

  /**
   * What a campaign has stored.
   *
   * @param backlogCount the findings whose reduction a drain would wait for
   */
  public record Load(
      int findingCount, long byteCount, int backlogCount, int slotCount, double elapsedSeconds) {
    /**
     * Returns the pressure once {@code reservedCount} more uploads have arrived; at 1 nothing is
     * admitted.
     */
    public double computePressure(int reservedCount) {
      double storedCount = findingCount + reservedCount + byteCount / BYTES_PER_FINDING;
      return Math.max(
          (double) (backlogCount + reservedCount) / Math.max(MIN_BACKLOG_LIMIT, slotCount),
          storedCount / (FINDINGS_PER_ROOT_SECOND * Math.sqrt(1 + elapsedSeconds)));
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
