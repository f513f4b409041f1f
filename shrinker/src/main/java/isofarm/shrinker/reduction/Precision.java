package isofarm.shrinker.reduction;

/** How much evidence a search gathers. Replays that cost a start or a timeout get less. */
public enum Precision {
  /** A removal that this misses is found by the check of 1-minimality. */
  REDUCTION(4, 0.05, 2, 0.05),
  /** A common bug is classified thousands of times, and each error can add a group. */
  CLASSIFICATION(16, 0.000_2, 3, 0.01);

  private final int hitCount;
  private final double errorProbability;
  private final int costlyHitCount;
  private final double costlyErrorProbability;

  Precision(
      int hitCount, double errorProbability, int costlyHitCount, double costlyErrorProbability) {
    this.hitCount = hitCount;
    this.errorProbability = errorProbability;
    this.costlyHitCount = costlyHitCount;
    this.costlyErrorProbability = costlyErrorProbability;
  }

  /** Returns the number of hits from which a failure rate is estimated. */
  int getHitCount(boolean isCostly) {
    return isCostly ? costlyHitCount : hitCount;
  }

  /** Returns the probability of rejecting a candidate that fails as often as its original. */
  double getErrorProbability(boolean isCostly) {
    return isCostly ? costlyErrorProbability : errorProbability;
  }
}
