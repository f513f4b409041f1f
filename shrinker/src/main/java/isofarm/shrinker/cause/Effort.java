package isofarm.shrinker.cause;

import isofarm.history.run.ReplayMode;
import isofarm.shrinker.statistics.SequentialTest;

/**
 * The repetitions of one analysis.
 *
 * @param hitCount the hits from which a reproduction rate is estimated
 * @param missLimit the misses after which that rate counts as too low for experiments
 * @param errorProbability the accepted probability of taking an unnecessary property for a need
 */
record Effort(ReplayMode mode, int hitCount, int missLimit, double errorProbability) {
  /** A common bug is classified hundreds of times, and each error can add a group. */
  static final Effort REUSED_PROCESS = new Effort(ReplayMode.ACCELERATED, 8, 64, 0.001);

  /** Each replay costs a process start. */
  static final Effort FRESH_PROCESSES = new Effort(ReplayMode.FRESH, 3, 4, 0.05);

  /** Each hit costs a process start, and for a hang a statement timeout. */
  static final Effort FAILING_PROCESSES = new Effort(ReplayMode.ACCELERATED, 3, 24, 0.01);

  /** Each replay costs a long sleep. */
  static final Effort SLEEPING = new Effort(ReplayMode.ACCELERATED, 3, 6, 0.05);

  /** Returns the misses that rule out a candidate, if the unedited schedule has {@code rate}. */
  int countSignificantMisses(double rate) {
    // After a miss in the series, the estimate is lowered by its relative standard error.
    boolean hasMiss = rate < (hitCount + 1.0) / (hitCount + 2);
    double floorRate = hasMiss ? rate * (1 - 1 / Math.sqrt(hitCount)) : rate;
    return SequentialTest.forAbsence(floorRate, errorProbability).countMissesToLow(0, 0);
  }
}
