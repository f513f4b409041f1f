package isofarm.shrinker;

import isofarm.config.ConsistencyModel;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.run.ReplayMode;
import isofarm.shrinker.AnomalyMatcher.Criterion;
import isofarm.shrinker.ShrinkProgress.Stage;
import isofarm.shrinker.edit.Cuts;
import isofarm.shrinker.edit.IndexedHistory;
import isofarm.shrinker.edit.Recording;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The part of a shrink that makes no claim: cutting, reducing and simplifying. It uses accelerated
 * replays until a fresh instance contradicts them, and then only fresh ones.
 */
final class ScheduleSearch {
  private static final int CUT_ATTEMPTS = 24;

  /** A shorter schedule is reduced in less time than a start takes, so it is verified only once. */
  private static final int CHECKPOINT_STEP_COUNT = 200;

  /** An accelerated gain is verified once it has at most this share of the last checkpoint. */
  private static final double CHECKPOINT_RATIO = 0.75;

  /** A miss becomes a feature of the group key, so each candidate gets at least two attempts. */
  private static final double NORMALIZING_RATE = 0.9;

  private final TrialRunner runner;
  private final ConsistencyModel model;
  private final List<Counterexample> sources;
  private final Checkpoints checkpoints;
  private final ProgressTracker progress;

  /** The recordings at the start of each stage, latest first. */
  private final Deque<Recording> milestones = new ArrayDeque<>();

  private ReplayMode mode = ReplayMode.ACCELERATED;
  private @Nullable Recording start;
  private double expectedRate = 1;

  /** The number of times that the minimality check found a removal that the search had missed. */
  private int missedRemovalCount;

  /** The search starts from the first of {@code sources} that reproduces. */
  ScheduleSearch(
      TrialRunner runner,
      ConsistencyModel model,
      List<Counterexample> sources,
      Checkpoints checkpoints,
      ProgressTracker progress) {
    this.runner = runner;
    this.model = model;
    this.sources = sources;
    this.checkpoints = checkpoints;
    this.progress = progress;
  }

  /** Returns a reduced recording from a fresh instance, or nothing if no source reproduces. */
  Optional<Recording> findReducedRecording() throws InterruptedException {
    while (true) {
      Recording initial = start == null ? findCut() : start;
      if (initial == null) {
        return Optional.empty();
      }
      try {
        return Optional.of(reduceAndVerify(initial));
      } catch (MisleadingResetException e) {
        mode = ReplayMode.FRESH;
        start = checkpoints.findLatest().orElse(null);
      }
    }
  }

  /** Makes the next search start at {@code removal}, a fresh recording of a single removal. */
  void continueFrom(Recording removal, ReplayCounts parentSeries) {
    checkpoints.saveCheckpoint(removal);
    start = removal;
    expectedRate = RepeatPolicy.computeRate(parentSeries);
    if (++missedRemovalCount > 1) {
      mode = ReplayMode.FRESH;
    }
  }

  /** Makes the next search start at {@code renamed}, the last result with another anomaly. */
  void restartFrom(Recording renamed) {
    checkpoints.saveCheckpoint(renamed);
    start = renamed;
  }

  NormalForm normalizeCase(Recording recording, CaseSeries series) throws InterruptedException {
    // The misses of a flaky case may be a property of the process, which a reused one would fix.
    ReplayMode normalizingMode = series.isPassed() ? mode : ReplayMode.FRESH;
    Reduction reduction = new Reduction(runner, model, recording, normalizingMode, unused -> {});
    reduction.expectRate(Math.min(NORMALIZING_RATE, RepeatPolicy.computeRate(series.getCounts())));
    return NormalForm.normalizeCase(reduction);
  }

  /** Returns larger recordings on the way to the result, smallest first. */
  List<Recording> listMilestones() {
    return List.copyOf(milestones);
  }

  private @Nullable Recording findCut() throws InterruptedException {
    progress.enterStage(Stage.CUTTING);
    for (Counterexample source : sources) {
      Optional<CutSearch.Hit> hit = searchCuts(source, Criterion.OWN_TYPE);
      if (hit.isEmpty() && source.anomaly().proof().cycle().isEmpty()) {
        hit = searchCuts(source, Criterion.SUBSUMING_CYCLE);
      }
      if (hit.isPresent()) {
        if (hit.get().mode() == ReplayMode.FRESH) {
          checkpoints.saveCheckpoint(hit.get().recording());
        }
        return hit.get().recording();
      }
    }
    return null;
  }

  private Optional<CutSearch.Hit> searchCuts(Counterexample source, Criterion criterion)
      throws InterruptedException {
    AnomalyMatcher matcher =
        new AnomalyMatcher(model, Recording.fromCounterexample(source), criterion);
    return new CutSearch(runner, matcher, EnumSet.of(mode, ReplayMode.FRESH), CUT_ATTEMPTS)
        .searchCuts(
            new Cuts(new IndexedHistory(source.steps()), source.anomaly().proof()),
            Integer.MAX_VALUE);
  }

  private Recording reduceAndVerify(Recording initial) throws InterruptedException {
    Reduction reduction = new Reduction(runner, model, initial, mode, this::acceptGain);
    reduction.expectRate(expectedRate);
    acceptGain(reduction);
    Recording before;
    do {
      reduceRecording(reduction);
      before = reduction.getCurrent();
      enterStage(Stage.SIMPLIFYING, reduction);
      Simplifier simplifier = new Simplifier(reduction);
      simplifier.simplifyInterleaving();
      simplifier.simplifyNames();
    } while (!before.equals(reduction.getCurrent()));
    Optional<Recording> verified = checkpoints.verifyAndStabilize(reduction.getCurrent());
    if (verified.isEmpty() && mode == ReplayMode.ACCELERATED) {
      throw new MisleadingResetException();
    }
    return verified.orElse(reduction.getCurrent());
  }

  /** Stays on the finding's own transactions for as long as that removes anything. */
  private void reduceRecording(Reduction reduction) throws InterruptedException {
    DeltaDebugger debugger = new DeltaDebugger(reduction, missedRemovalCount > 0);
    boolean isReduced = true;
    while (isReduced) {
      enterStage(Stage.REDUCING, reduction);
      if (!reduction.calibrateAttempts() && mode == ReplayMode.ACCELERATED) {
        throw new MisleadingResetException();
      }
      debugger.removeUncitedUnits();
      reduction.setCriterion(Criterion.TYPE);
      isReduced = debugger.removeSingleUnits();
      reduction.setCriterion(Criterion.OWN_TYPE);
    }
  }

  private void enterStage(Stage stage, Reduction reduction) {
    progress.enterStage(stage);
    Recording current = reduction.getCurrent();
    if (milestones.isEmpty()
        || CounterexampleOrder.BY_SIZE.compare(
                current.toCounterexample(), milestones.element().toCounterexample())
            < 0) {
      milestones.push(current);
    }
  }

  private void acceptGain(Reduction reduction) throws InterruptedException {
    Recording current = reduction.getCurrent();
    progress.setCurrent(current);
    int stepCount = current.schedule().countSteps();
    if (mode == ReplayMode.FRESH) {
      checkpoints.saveCheckpoint(current);
    } else if (stepCount > CHECKPOINT_STEP_COUNT
        && checkpoints
            .findLatest()
            .map(latest -> stepCount <= CHECKPOINT_RATIO * latest.schedule().countSteps())
            .orElse(true)
        && checkpoints.verifyRecording(current).isEmpty()) {
      throw new MisleadingResetException();
    }
  }

  /** A reused instance and a fresh one disagree on whether a schedule fails. */
  private static final class MisleadingResetException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }
}
