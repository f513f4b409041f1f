package isofarm.shrinker.retest;

import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Counterexample;
import isofarm.history.step.Action;
import isofarm.history.step.Step;
import isofarm.shrinker.retest.ReplayReport.Outcome;
import java.time.Duration;

/**
 * Compares the failure rates of two builds on a schedule in which both have failed.
 *
 * @param runCount the fresh replays on each build
 * @param olderFailureCount the older build's replays that were no evidence of absence
 */
record RateComparison(int runCount, int testedHitCount, int olderHitCount, int olderFailureCount) {
  /** A build with a hit rate of 1/2 fails all of so many replays once in 256 comparisons. */
  private static final int FIRST_RUN_COUNT = 8;

  private static final int MAXIMUM_RUN_COUNT = 128;
  private static final int MINIMUM_HIT_COUNT = 4;

  // Equal builds exceed these z-scores with probabilities of about 3e-7, 1e-3 and 0.05.
  private static final double DECISIVE_SCORE = 5;
  private static final double SIGNIFICANT_SCORE = 3.1;
  private static final double MARGINAL_SCORE = 1.65;

  /** After this time, only a difference above {@link #MARGINAL_SCORE} gets further replays. */
  private static final Duration TIME_BUDGET = Duration.ofSeconds(30);

  /** Doubles the replays of both series until they decide. {@code clock} measures their time. */
  static RateComparison measureRates(ReplaySeries tested, ReplaySeries older, Replayer clock)
      throws InterruptedException {
    long startNanos = clock.getNanos();
    int runCount = Math.max(FIRST_RUN_COUNT, older.getCounts().runs());
    while (true) {
      int passCount = older.extendRuns(runCount).countRuns(Outcome.ABSENT);
      int olderHitCount = older.getCounts().hits();
      // No rate of the tested build would change the outcome otherwise.
      if (passCount == 0 && (olderHitCount == 0 || olderHitCount == runCount)) {
        return new RateComparison(runCount, olderHitCount, olderHitCount, runCount);
      }
      tested.extendRuns(runCount);
      RateComparison rates =
          new RateComparison(
              runCount, tested.getCounts().hits(), olderHitCount, runCount - passCount);
      boolean isOverBudget = clock.getNanos() - startNanos > TIME_BUDGET.toNanos();
      if (runCount >= MAXIMUM_RUN_COUNT
          || rates.olderHitCount
              >= Math.max(MINIMUM_HIT_COUNT, rates.testedHitCount - rates.testedHitCount / 10)
          || rates.computeScore(rates.olderFailureCount) >= DECISIVE_SCORE
          || (passCount == 0 && rates.computeScore(rates.olderHitCount) >= DECISIVE_SCORE)
          || (isOverBudget
              && rates.olderHitCount > 0
              && rates.computeScore(rates.olderHitCount) < MARGINAL_SCORE)) {
        return rates;
      }
      runCount *= 2;
    }
  }

  /** Returns the outcome on the older build. */
  Outcome decideOutcome(Counterexample stored) {
    if (olderHitCount > 0 && computeScore(olderHitCount) < SIGNIFICANT_SCORE) {
      return Outcome.REPRODUCED;
    }
    boolean mayDifferBySpeed =
        olderHitCount > 0 && stored.steps().stream().anyMatch(RateComparison::dependsOnTiming);
    return !mayDifferBySpeed && computeScore(olderFailureCount) >= DECISIVE_SCORE
        ? Outcome.ABSENT
        : Outcome.DIVERGED;
  }

  String describeCounts() {
    return olderHitCount
        + " of "
        + runCount
        + " replays gave the same failure"
        + (testedHitCount > olderHitCount
            ? ", and " + testedHitCount + " on the tested build"
            : "");
  }

  /** Returns the two-proportion z-score by which {@code testedHitCount} exceeds {@code count}. */
  private double computeScore(int count) {
    double sum = testedHitCount + count;
    return testedHitCount <= count
        ? 0
        : (testedHitCount - count) / Math.sqrt(sum * (1 - sum / (2 * runCount)));
  }

  private static boolean dependsOnTiming(Step step) {
    return step.raced() || step.action().startsFault() || step.action() instanceof Action.Sleep;
  }
}
