package isofarm.shrinker;

import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Counterexample;
import isofarm.history.run.ReplayMode;
import isofarm.shrinker.cause.CauseClassifier;
import isofarm.shrinker.publication.CauseCache;
import isofarm.shrinker.publication.ProgressTracker;
import isofarm.shrinker.publication.Publisher;
import isofarm.shrinker.race.RaceReducer;
import isofarm.shrinker.reduction.FaultReducer;
import isofarm.shrinker.reduction.Reducer;
import isofarm.shrinker.reduction.ReductionCache;
import isofarm.shrinker.reduction.SearchContext;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.UnitTree;
import isofarm.shrinker.trial.BudgetExceededException;
import isofarm.shrinker.trial.ReplayCost;
import isofarm.shrinker.trial.ReplayEvaluator;
import isofarm.target.TargetInfo;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The two jobs that turn a finding into a case. An interrupt ends a job and cancels its queued
 * replays; an exception of the replayer passes through. Not thread-safe.
 */
public final class Shrinker {
  /** The statements for a publication, besides two replays of each removal from its candidate. */
  private static final long PUBLICATION_BUDGET = 2000 * ReplayCost.STATEMENTS_PER_START;

  /** Covers a threshold of 2,048 rows. A larger case needs a higher effort. */
  private static final int MAXIMUM_BUDGETED_REMOVALS = 2200;

  /** The attempts of {@link #shrinkFinding} at each job. */
  private static final int ATTEMPT_COUNT = 3;

  private final ConsistencyModel model;
  private final TargetInfo target;
  private final CauseCache causes;
  private final ProgressTracker progress;
  private final ReplayEvaluator runner;
  private ReductionCache reductions = new ReductionCache();

  public Shrinker(
      ConsistencyModel model,
      TargetInfo target,
      CauseClassifier classifier,
      Replayer replayer,
      ShrinkListener listener) {
    this.model = model;
    this.target = target;
    causes = new CauseCache(reduced -> classifier.classifyCounterexample(reduced, replayer));
    progress = new ProgressTracker(listener);
    runner = new ReplayEvaluator(replayer, progress::reportCost);
  }

  /** Shares {@code cache} with the other shrinkers of the build. */
  public void shareReductions(ReductionCache cache) {
    reductions = cache;
  }

  /** Returns the cost of the replays so far, without those of the classifier. */
  public ReplayCost getCost() {
    return runner.getCost();
  }

  /**
   * Reduces and classifies {@code finding}. Returns nothing if it did not reproduce.
   *
   * @param effort the number of earlier attempts; at 0 the reduction uses only a reused process
   */
  public Optional<ReducedFinding> reduceFinding(Counterexample finding, int effort)
      throws InterruptedException {
    progress.recordStored(finding);
    Optional<Recording> reduced =
        reduceInModes(
            finding,
            effort,
            effort == 0
                ? List.of(ReplayMode.ACCELERATED)
                : List.of(ReplayMode.ACCELERATED, ReplayMode.FRESH));
    return reduced.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new ReducedFinding(reduced.get().toCounterexample(), causes.findCause(reduced.get())));
  }

  /**
   * Reduces {@code checkpoint}, or else {@code finding}: a checkpoint can have failed by chance.
   */
  public Optional<ReducedFinding> resumeReduction(
      Counterexample finding, @Nullable Counterexample checkpoint, int effort)
      throws InterruptedException {
    Optional<ReducedFinding> reduced =
        checkpoint == null ? Optional.empty() : reduceFinding(checkpoint, effort);
    return reduced.isPresent() ? reduced : reduceFinding(finding, effort);
  }

  /**
   * Makes a case of the first that fails on a fresh instance: {@code checkpoint}, {@code reduced},
   * or a new reduction of {@code finding}. Returns nothing if none does, or if 1-minimality stays
   * undecided.
   *
   * @param effort the number of earlier attempts
   */
  public Optional<MinimalCase> publishCase(
      Counterexample finding,
      ReducedFinding reduced,
      @Nullable Counterexample checkpoint,
      int effort)
      throws InterruptedException {
    progress.recordStored(checkpoint == null ? finding : checkpoint);
    SearchContext context = new SearchContext(runner, model, target, effort);
    Publisher publisher = new Publisher(context, causes, progress);
    Recording own = Recording.fromCounterexample(reduced.counterexample());
    causes.putCause(own, reduced.cause());
    Optional<Recording> candidate =
        checkpoint == null
            ? Optional.empty()
            : publisher.findCandidate(Recording.fromCounterexample(checkpoint));
    if (candidate.isEmpty()) {
      candidate = publisher.findCandidate(own);
    }
    if (candidate.isEmpty()) {
      Optional<Recording> fresh = reduceInModes(finding, effort + 1, List.of(ReplayMode.FRESH));
      if (fresh.isEmpty()) {
        return Optional.empty();
      }
      own = fresh.get();
      candidate = publisher.findCandidate(own);
    }
    long stepCount = candidate.orElse(own).schedule().countSteps();
    long removalCount =
        UnitTree.listUnits(candidate.orElse(own)).stream()
            .filter(unit -> !unit.isRepeated())
            .limit(MAXIMUM_BUDGETED_REMOVALS)
            .count();
    context.startBudget(
        (PUBLICATION_BUDGET + 2 * removalCount * (ReplayCost.STATEMENTS_PER_START + stepCount))
            * context.getEffortFactor());
    try {
      return publisher.publishCase(candidate.orElse(own), own);
    } catch (BudgetExceededException e) {
      return Optional.empty();
    } finally {
      runner.clearBudget();
    }
  }

  /** Runs both jobs with their retries, resuming from {@code checkpoint} if that reproduces. */
  public Optional<MinimalCase> shrinkFinding(
      Counterexample finding, @Nullable Counterexample checkpoint) throws InterruptedException {
    Optional<ReducedFinding> reduced = Optional.empty();
    for (int effort = 0; effort < ATTEMPT_COUNT && reduced.isEmpty(); effort++) {
      reduced = resumeReduction(finding, checkpoint, effort);
    }
    Optional<MinimalCase> result = Optional.empty();
    for (int effort = 0;
        effort < ATTEMPT_COUNT && reduced.isPresent() && result.isEmpty();
        effort++) {
      result = publishCase(finding, reduced.get(), null, effort);
    }
    return result;
  }

  private Optional<Recording> reduceInModes(
      Counterexample finding, int effort, List<ReplayMode> modes) throws InterruptedException {
    progress.enterStage(ShrinkProgress.Stage.REDUCING);
    SearchContext context = new SearchContext(runner, model, target, effort);
    Recording start = Recording.fromCounterexample(finding);
    if (!start.schedule().hasFault() && !start.isRepeated()) {
      return new Reducer(context, finding, progress::saveCheckpoint).reduceFinding(modes);
    }
    Optional<Recording> reduced =
        start.isRepeated()
            ? RaceReducer.reduceBlock(context, start)
            : new FaultReducer(context, start, progress::saveCheckpoint).reduceFinding(reductions);
    return reduced.isEmpty() || reduced.get().schedule().hasFault() || reduced.get().isRepeated()
        ? reduced
        : reduceInModes(reduced.get().toCounterexample(), effort, modes);
  }
}
