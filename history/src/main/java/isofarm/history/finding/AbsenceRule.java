package isofarm.history.finding;

import java.util.OptionalInt;

/** How many passing runs show that a failure is absent. See journal/evidence-of-absence.md. */
public final class AbsenceRule {
  /** A failure that needs more runs than this is too rare for replay, and is left to fuzzing. */
  public static final int MAXIMUM_RUN_COUNT = 300;

  /** A change of the build can turn a reliable failure into one that occurs in half of the runs. */
  public static final double HIGHEST_FLOOR = 0.5;

  /** The probability that a failure with the floor rate stays unseen. */
  private static final double ERROR_PROBABILITY = 1e-6;

  /** The runs for a reliable failure: 20. */
  public static final int MINIMUM_RUN_COUNT = countRequiredRuns(HIGHEST_FLOOR).orElseThrow();

  private AbsenceRule() {}

  /**
   * Returns the lowest hit rate to expect if the bug is still there: the lower end of Wilson's
   * score interval for one standard deviation. It is 0 if {@code measured} has no hit.
   */
  public static double computeFloor(ReplayCounts measured) {
    if (measured.hits() == 0) {
      return 0;
    }
    double variance =
        (double) measured.hits() * (measured.runs() - measured.hits()) / measured.runs();
    double lowerEnd = (measured.hits() + 0.5 - Math.sqrt(variance + 0.25)) / (measured.runs() + 1);
    return Math.min(HIGHEST_FLOOR, lowerEnd);
  }

  /** Returns nothing if more than {@link #MAXIMUM_RUN_COUNT} runs would be required. */
  public static OptionalInt countRequiredRuns(double floor) {
    double count = Math.ceil(Math.log(ERROR_PROBABILITY) / Math.log1p(-floor));
    return floor > 0 && count <= MAXIMUM_RUN_COUNT
        ? OptionalInt.of((int) count)
        : OptionalInt.empty();
  }
}
