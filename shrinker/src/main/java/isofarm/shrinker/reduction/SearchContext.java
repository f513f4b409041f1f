package isofarm.shrinker.reduction;

import isofarm.config.ConsistencyModel;
import isofarm.history.run.ReplayMode;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.statistics.SequentialTest;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import isofarm.shrinker.trial.ReplayCost;
import isofarm.shrinker.trial.Trial;
import isofarm.shrinker.trial.TrialRunner;
import isofarm.target.TargetInfo;
import java.util.Optional;

/**
 * What all parts of one job share.
 *
 * @param effort the number of earlier attempts at this finding; each doubles the persistence
 */
public record SearchContext(
    TrialRunner runner, ConsistencyModel model, TargetInfo target, int effort) {
  /** At this effort a schedule that fails once in 200 runs is found. */
  private static final int MAXIMUM_EFFORT = 6;

  private static final double FIRST_LOWEST_RATE = 0.3;

  /** The statements of one search on a reused process: a few seconds on a fast target. */
  private static final long ACCELERATED_BUDGET = 100_000;

  /** Allows one replay of each removal from a case of 500 different transactions. */
  private static final long FRESH_BUDGET = 4000 * ReplayCost.STATEMENTS_PER_START;

  /** Limits the replays from now on to the budget of one search in {@code mode}. */
  public void startBudget(ReplayMode mode) {
    runner.setBudget(
        getEffortFactor()
            * (mode == ReplayMode.FRESH ? FRESH_BUDGET : ACCELERATED_BUDGET * getEffortFactor()));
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
            SequentialTest.forAbsence(getLowestRate(), Reduction.MISS_PROBABILITY),
            Reduction.UNCOUNTED_RUN_LIMIT * 2 * getEffortFactor()),
        ReplayMode.FRESH);
  }
}
