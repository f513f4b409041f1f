package isofarm.shrinker.reduction;

import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Request;
import isofarm.shim.Feature;
import isofarm.shrinker.BaselineComparison;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.statistics.SequentialTest;
import isofarm.shrinker.trial.BaselineCheck;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import isofarm.shrinker.trial.Forecast;
import isofarm.shrinker.trial.Oracle;
import isofarm.shrinker.trial.ReplayEvaluator;
import isofarm.shrinker.trial.Trial;
import isofarm.target.TargetInfo;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What all parts of one job share.
 *
 * @param begin the BEGIN of a plain transaction
 * @param baseline the build on which every candidate must pass, if any
 * @param effort the number of earlier attempts at this finding; each doubles the persistence
 */
public record SearchContext(
    ReplayEvaluator evaluator,
    ConsistencyModel model,
    TargetInfo target,
    Request begin,
    int effort,
    @Nullable BaselineCheck baseline) {
  /** A candidate is given up after this many replays that chance disturbed. */
  public static final int UNCOUNTED_RUN_LIMIT = 2;

  /** The last attempt for which {@code shrink} and the drain of a campaign wait. */
  private static final int LAST_RESORT_EFFORT = 2;

  /** At this effort a schedule that fails once in 200 runs is found. */
  private static final int MAXIMUM_EFFORT = 6;

  private static final double FIRST_LOWEST_RATE = 0.3;

  /** Three starts at effort 0. A miss only makes the search continue on fresh instances. */
  private static final double VERIFICATION_MISS_PROBABILITY = 0.35;

  /**
   * Without WAITS, a lock wait is detected by a timeout that is as long as this many statements.
   */
  private static final int STATEMENTS_PER_TIMEOUT = 200;

  public SearchContext withEffort(int newEffort) {
    return new SearchContext(evaluator, model, target, begin, newEffort, baseline);
  }

  /** Returns the context of a {@link Forecast.DryRun} on {@code dryEvaluator}. */
  public SearchContext forDryRun(ReplayEvaluator dryEvaluator) {
    return new SearchContext(dryEvaluator, model, target, begin, effort, null);
  }

  public SearchContext withoutBaseline() {
    return new SearchContext(evaluator, model, target, begin, effort, null);
  }

  /** Returns whether a poor result is now better than none. */
  public boolean isLastResort() {
    return effort >= LAST_RESORT_EFFORT;
  }

  /**
   * Returns the cheapest mode that suits {@code recording}. A race block lowers the priority of its
   * process for good. A killed single node saves only every second start by reuse, and its recovery
   * would read the files of earlier replays.
   */
  public ReplayMode chooseMode(Recording recording) {
    boolean isReusable =
        recording.schedule().hasFault()
            ? effort == 0
                && recording.failure() instanceof Anomaly
                && recording.schedule().hasSeveralNodes()
            : !recording.isRepeated();
    return isReusable ? ReplayMode.ACCELERATED : ReplayMode.FRESH;
  }

  /** Returns the first of {@code trials} that is accepted, and whose hit the baseline passes. */
  public Optional<Trial> searchTrials(Iterator<Trial> trials, ReplayMode mode)
      throws InterruptedException {
    while (true) {
      Optional<Trial> accepted = evaluator.searchTrials(trials, mode);
      Optional<Recording> hit = accepted.flatMap(Trial::findAcceptedHit);
      if (hit.isEmpty() || passesOnBaseline(hit.get(), accepted.orElseThrow().getOracle(), mode)) {
        return accepted;
      }
    }
  }

  /** Like {@link #searchTrials}, with a forecast from new copies of all of {@code trials}. */
  public Optional<Trial> searchTrials(
      Iterator<Trial> trials, Supplier<Iterator<Trial>> copyTrials, ReplayMode mode)
      throws InterruptedException {
    return evaluator.runWithForecast(
        () -> searchTrials(trials, mode),
        dryEvaluator -> {
          var unused = dryEvaluator.searchTrials(copyTrials.get(), mode);
        });
  }

  boolean passesOnBaseline(Recording hit, Oracle oracle, ReplayMode mode)
      throws InterruptedException {
    return baseline == null || baseline.isPassing(hit, oracle.restrictTo(hit), mode);
  }

  /** Returns true if there is no baseline. */
  public boolean passesOnBaseline(Recording recording) throws InterruptedException {
    return baseline == null
        || baseline.isPassing(
            recording,
            new FailureMatcher(model, recording, Criterion.OWN_PROOF),
            chooseMode(recording));
  }

  public BaselineComparison compareWithBaseline(Recording recording, ReplayMode mode)
      throws InterruptedException {
    return baseline == null
        ? BaselineComparison.UNKNOWN
        : baseline.compareBuilds(
            evaluator, recording, new FailureMatcher(model, recording, Criterion.OWN_PROOF), mode);
  }

  /** Limits the replays from now on to the cost of {@code statementCount} statements. */
  public void startBudget(long statementCount) {
    evaluator.setBudget(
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
    return effort < 4 ? 2 : 3;
  }

  /** Returns the recording of a fresh replay of {@code recording} that reproduces its proof. */
  public Optional<Recording> verifyRecording(Recording recording) throws InterruptedException {
    return evaluator.runTrial(createVerification(recording), ReplayMode.FRESH);
  }

  /** Like {@link #verifyRecording}, for a sandboxed recording whose own seed does not fail. */
  public Optional<Recording> findFailingSeed(Recording recording) throws InterruptedException {
    return evaluator.runTrial(
        createVerification(recording).skipStoredExecution(), ReplayMode.FRESH);
  }

  private Trial createVerification(Recording recording) {
    return new Trial(
        recording.schedule(),
        new FailureMatcher(model, recording, Criterion.OWN_PROOF),
        SequentialTest.forAbsence(getLowestRate(), VERIFICATION_MISS_PROBABILITY),
        UNCOUNTED_RUN_LIMIT * 2 * getEffortFactor());
  }
}
