package isofarm.shrinker.statistics;

/**
 * Wald's sequential probability ratio test of the rate at which a schedule fails. The thresholds
 * are {@code 1 / falseHighProbability} and {@code falseLowProbability}. By Ville's inequality, they
 * bound both errors however often the counts are inspected, so replays may run in batches.
 *
 * @param falseHighProbability bounds the probability of {@code HIGH} at {@code lowRate} or below
 * @param falseLowProbability bounds the probability of {@code LOW} at {@code highRate} or above
 */
public record SequentialTest(
    double lowRate, double highRate, double falseHighProbability, double falseLowProbability) {

  /** Which rate the counts support. */
  public enum Decision {
    HIGH,
    LOW,
    UNDECIDED
  }

  /** Keeps an exact power, such as 0.1^3, from missing its threshold by rounding. */
  private static final double TOLERANCE = 1e-9;

  public SequentialTest {
    if (!(0 <= lowRate && lowRate < highRate && highRate < 1)) {
      throw new IllegalArgumentException(
          "expected 0 <= lowRate < highRate < 1, got " + lowRate + " and " + highRate);
    }
  }

  /**
   * Returns the test that is {@code HIGH} at the first hit, and misses a schedule that fails at
   * {@code floorRate} with at most {@code errorProbability}.
   */
  public static SequentialTest forAbsence(double floorRate, double errorProbability) {
    return new SequentialTest(0, floorRate, errorProbability, errorProbability);
  }

  public Decision decide(int hitCount, int missCount) {
    if (countHitsToHigh(hitCount, missCount) == 0) {
      return Decision.HIGH;
    }
    return countMissesToLow(hitCount, missCount) == 0 ? Decision.LOW : Decision.UNDECIDED;
  }

  /** Returns the number of further consecutive hits after which the decision is {@code HIGH}. */
  public int countHitsToHigh(int hitCount, int missCount) {
    return countObservations(
        -Math.log(falseHighProbability) - computeLogRatio(hitCount, missCount), getHitWeight());
  }

  /** Returns the number of further consecutive misses after which the decision is {@code LOW}. */
  public int countMissesToLow(int hitCount, int missCount) {
    return countObservations(
        computeLogRatio(hitCount, missCount) - Math.log(falseLowProbability), getMissWeight());
  }

  private static int countObservations(double distance, double weight) {
    return distance <= TOLERANCE
        ? 0
        : Math.max(1, (int) Math.ceil((distance - TOLERANCE) / weight));
  }

  private double computeLogRatio(int hitCount, int missCount) {
    // The weight of a hit is infinite if lowRate is 0.
    return (hitCount == 0 ? 0 : hitCount * getHitWeight()) - missCount * getMissWeight();
  }

  private double getHitWeight() {
    return Math.log(highRate / lowRate);
  }

  private double getMissWeight() {
    return Math.log1p(-lowRate) - Math.log1p(-highRate);
  }
}
