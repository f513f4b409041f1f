package isofarm.shrinker;

import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Minimality;
import isofarm.history.finding.ReplayCounts;

/** States the floor and error of a claim of absence, and the replays that follow from them. */
final class RepeatPolicy {
  private static final double ERROR_PROBABILITY = 1e-6;

  /** The floors from the lowest to the highest: 270, 132, 49, 20, 6, 3 and 2 repeats. */
  private static final double[] FLOORS = {0.05, 0.1, 0.25, 0.5, 0.9, 0.99, 0.999};

  /** The largest operation counts for the floors 0.5, 0.9 and 0.99. */
  private static final int[] OPERATION_LIMITS = {16, 64, 128};

  private static final int SHORT_FLOOR_INDEX = 3;

  /** A floor is at most this share of the case's own rate, unless the case never missed. */
  private static final double RATE_MARGIN = 0.75;

  private RepeatPolicy() {}

  /** The size states the floor; misses in the case's own {@code series} can only lower it. */
  static Minimality chooseMinimality(int operationCount, ReplayCounts series) {
    int index = SHORT_FLOOR_INDEX;
    for (int limit : OPERATION_LIMITS) {
      index += operationCount > limit ? 1 : 0;
    }
    double rate = computeRate(series);
    while (rate < 1 && index > 0 && FLOORS[index] > RATE_MARGIN * rate) {
      index--;
    }
    return new Minimality(FLOORS[index], ERROR_PROBABILITY);
  }

  /** Returns the share of hits; a schedule without a series is assumed to be reliable. */
  static double computeRate(ReplayCounts series) {
    return series.runs() == 0 ? 1 : (double) series.hits() / series.runs();
  }

  static boolean isShort(Counterexample counterexample) {
    return counterexample.countOperations() <= OPERATION_LIMITS[0];
  }

  /** Returns the replays that show the absence of a case, of any size, that had {@code series}. */
  static int countRepeatsForAbsence(ReplayCounts series) {
    return countRepeats(chooseMinimality(0, series));
  }

  /** Returns the number of replays with one trace that show absence. */
  static int countRepeats(Minimality minimality) {
    double repeats =
        Math.log(minimality.errorProbability()) / Math.log1p(-minimality.reproductionFloor());
    // The subtraction keeps an exact power, such as 0.1^6, from being rounded up.
    return Math.max(2, (int) Math.ceil(repeats - 1e-9));
  }
}
