package isofarm.worker.triage;

import java.time.Duration;

/**
 * The time limit of one stage of triage. It cuts off the few attempts that would take most of the
 * time. On a slow target it grows until two thirds of the attempts finish.
 */
final class TimeBudget {
  /** Two finished attempts undo one that exceeded the limit. Four of the latter quadruple it. */
  private static final double STEP_FACTOR = 1.2;

  private final Duration minimum;
  private final int statementCount;
  private double scale = 1;

  /** The limit is at least {@code minimum}, and at least the time of {@code statementCount}. */
  TimeBudget(Duration minimum, int statementCount) {
    this.minimum = minimum;
    this.statementCount = statementCount;
  }

  long computeNanos(long nanosPerStatement) {
    return (long) (scale * (double) computeMinimumNanos(nanosPerStatement));
  }

  long computeMinimumNanos(long nanosPerStatement) {
    return Math.max(minimum.toNanos(), nanosPerStatement * statementCount);
  }

  void recordAttempt(boolean isExceeded) {
    scale = isExceeded ? scale * STEP_FACTOR * STEP_FACTOR : Math.max(1, scale / STEP_FACTOR);
  }
}
