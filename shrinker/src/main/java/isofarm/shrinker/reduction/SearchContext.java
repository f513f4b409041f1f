package isofarm.shrinker.reduction;

import isofarm.config.ConsistencyModel;
import isofarm.history.run.ReplayMode;
import isofarm.shim.Feature;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.statistics.SequentialTest;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import isofarm.shrinker.trial.ReplayEvaluator;
import isofarm.shrinker.trial.Trial;
import isofarm.target.TargetInfo;
import java.util.Optional;

/**
 * What all parts of one job share.
 *
 * @param effort the number of earlier attempts at this finding; each doubles the persistence
 */
public record SearchContext(
    ReplayEvaluator runner, ConsistencyModel model, TargetInfo target, int effort) {
  /** At this effort a schedule that fails once in 200 runs is found. */
  private static final int MAXIMUM_EFFORT = 6;

  private static final double FIRST_LOWEST_RATE = 0.3;

  /** Three starts at effort 0. A miss only makes the search continue on fresh instances. */
  private static final double VERIFICATION_MISS_PROBABILITY = 0.35;

  /**
   * Without WAITS, a lock wait is detected by a timeout that is as long as this many statements.
   */
  private static final int STATEMENTS_PER_TIMEOUT = 200;

  /** Limits the replays from now on to the cost of {@code statementCount} statements. */
  public void startBudget(long statementCount) {
    runner.setBudget(
        statementCount, target.features().contains(Feature.WAITS) ? 0 : STATEMENTS_PER_TIMEOUT);
  }

  /** Returns the factor by which attempts and budgets exceed those of effort 0. */
  public int getEffortFactor() {
    return 1 << Math.min(effort, MAXIMUM_EFFORT);
  }

  /** Returns the reproduction rate below which a schedule may be taken for one that never fails. */
  public double getLowestRate() {
    return FIRST_LOWEST_RATE / getEffortFactor();
  }

  /** Returns how many of the {@link Stabilizer}'s sleep durations are tried. */
  public int countSleepDurations() {
    return effort < 3 ? 2 : 3;
  }

  /** Returns the recording of a fresh replay of {@code recording} that reproduces its proof. */
  public Optional<Recording> verifyRecording(Recording recording) throws InterruptedException {
    return runner.runTrial(
        new Trial(
            recording.schedule(),
            new FailureMatcher(model, recording, Criterion.OWN_PROOF),
            SequentialTest.forAbsence(getLowestRate(), VERIFICATION_MISS_PROBABILITY),
            Reduction.UNCOUNTED_RUN_LIMIT * 2 * getEffortFactor()),
        ReplayMode.FRESH);
  }
}
