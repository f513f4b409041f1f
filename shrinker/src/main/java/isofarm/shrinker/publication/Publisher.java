package isofarm.shrinker.publication;

import isofarm.history.finding.Minimality;
import isofarm.history.run.ReplayMode;
import isofarm.shrinker.LabeledSchedule;
import isofarm.shrinker.MinimalCase;
import isofarm.shrinker.ShrinkProgress;
import isofarm.shrinker.race.RaceReducer;
import isofarm.shrinker.race.RepeatCountSearch;
import isofarm.shrinker.reduction.DeltaDebugger;
import isofarm.shrinker.reduction.FaultReducer;
import isofarm.shrinker.reduction.Reduction;
import isofarm.shrinker.reduction.SearchContext;
import isofarm.shrinker.reduction.Stabilizer;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.UnitTree;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.Trial;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Turns a reduced schedule into a labeled, 1-minimal case. */
public final class Publisher {
  /**
   * The search cannot tell a higher rate from a reliable one, and would remove what it inserted.
   */
  private static final double HIGHEST_STABILIZED_RATE = 0.8;

  private final SearchContext context;
  private final CauseCache causes;
  private final ProgressTracker progress;

  /** Every series so far, by the hash of its schedule, since no schedule gets a second one. */
  private final Map<Long, LabelSeries> seriesByHash = new LinkedHashMap<>();

  private boolean isReuseTrusted = true;
  private boolean isStabilizationTried;

  public Publisher(SearchContext context, CauseCache causes, ProgressTracker progress) {
    this.context = context;
    this.causes = causes;
    this.progress = progress;
  }

  /**
   * Returns nothing if the replays diverged too often for a claim.
   *
   * @param candidate a result of {@link #findCandidate}
   * @param own the finding's reduced schedule, which is retained if the case has another cause
   */
  public Optional<MinimalCase> publishCase(Recording candidate, Recording own)
      throws InterruptedException {
    Recording current = candidate;
    double rate = 1;
    while (true) {
      // With faults a removal often still fails, which would waste a whole series.
      RemovalCheck earlyCheck = null;
      if (current.schedule().hasFault()) {
        progress.enterStage(ShrinkProgress.Stage.CHECKING_MINIMALITY);
        RemovalCheck check = new RemovalCheck(context, current, rate);
        Optional<Trial> unrejected = check.findUnrejectedRemoval();
        Optional<Recording> smaller = unrejected.flatMap(Trial::findAcceptedHit);
        if (smaller.isPresent()) {
          progress.saveCheckpoint(smaller.get());
          current =
              smaller.get().schedule().hasFault()
                  ? new FaultReducer(context, smaller.get(), unused -> {}).replaceSpecialSteps()
                  : reduceRemoval(smaller.get());
          continue;
        }
        earlyCheck = unrejected.isEmpty() ? check : null;
      }
      LabelSeries series = labelAndStabilize(current);
      if (!series.hasHit()) {
        return Optional.empty();
      }
      progress.enterStage(ShrinkProgress.Stage.CHECKING_MINIMALITY);
      rate = series.getUndisturbedRate();
      RemovalCheck check = new RemovalCheck(context, series.getTypicalRecording(), rate);
      Optional<Trial> unrejected =
          earlyCheck != null && earlyCheck.implies(check)
              ? Optional.empty()
              : check.findUnrejectedRemoval();
      if (unrejected.isEmpty()) {
        return Optional.of(createCase(series, check.getMinimality(), own));
      }
      Optional<Recording> removal = unrejected.get().findAcceptedHit();
      if (removal.isEmpty()) {
        return Optional.empty();
      }
      current = reduceRemoval(removal.get());
    }
  }

  /** Where one of hundreds of units can go, many can, and chunks remove them in fewer rounds. */
  private Recording reduceRemoval(Recording removal) throws InterruptedException {
    progress.saveCheckpoint(removal);
    Reduction reduction = new Reduction(context, removal, ReplayMode.FRESH);
    if (!removal.schedule().isShort() && !removal.schedule().hasFault()) {
      progress.enterStage(ShrinkProgress.Stage.REDUCING);
      reduction.setGainListener(progress::saveCheckpoint);
      DeltaDebugger.removeUncitedUnits(reduction);
    }
    return findCandidate(reduction.getCurrent()).orElse(reduction.getCurrent());
  }

  /**
   * Returns a fresh recording of the simplest form of {@code start}, or nothing if that fails on no
   * fresh instance. Once a reused process has misled the search, only fresh instances are used.
   */
  public Optional<Recording> findCandidate(Recording start) throws InterruptedException {
    progress.enterStage(ShrinkProgress.Stage.SIMPLIFYING);
    if (start.schedule().hasFault()) {
      // Only a fresh instance can have recorded a fault.
      return Optional.of(new FaultReducer(context, start, unused -> {}).simplifyRecording());
    }
    if (start.isRepeated()) {
      Optional<Recording> prepared = RaceReducer.prepareCase(context, start);
      return prepared.isEmpty() || prepared.get().isRepeated()
          ? prepared
          : findCandidate(prepared.get());
    }
    if (isReuseTrusted) {
      Optional<Recording> candidate =
          new CandidateSearch(context, causes, ReplayMode.ACCELERATED).findCandidate(start);
      Optional<Recording> verified =
          candidate.isEmpty() ? candidate : context.verifyRecording(candidate.get());
      if (verified.isPresent()) {
        return verified;
      }
      isReuseTrusted = false;
    }
    Optional<Recording> verified = context.verifyRecording(start);
    return verified.isEmpty()
        ? verified
        : new CandidateSearch(context, causes, ReplayMode.FRESH)
            .findCandidate(verified.get())
            .or(() -> verified);
  }

  private LabelSeries labelAndStabilize(Recording recording) throws InterruptedException {
    progress.saveCheckpoint(recording);
    LabelSeries series = labelRecording(recording);
    if (recording.isRepeated()) {
      return series.isPassed() ? series : labelRecording(RepeatCountSearch.extendBlock(recording));
    }
    if (series.isPassed()
        || series.getUndisturbedRate() > HIGHEST_STABILIZED_RATE
        || isStabilizationTried) {
      return series;
    }
    isStabilizationTried = true;
    progress.enterStage(ShrinkProgress.Stage.STABILIZING);
    Reduction reduction = new Reduction(context, recording, ReplayMode.FRESH);
    if (!Stabilizer.stabilizeReduction(
        reduction, context.target(), context.countSleepDurations(), List.of())) {
      return series;
    }
    LabelSeries stabilized = labelRecording(reduction.getCurrent());
    // A step is added only to earn a label, since chance alone can make one rate exceed another.
    boolean isBetterAndNoLonger =
        stabilized.getUndisturbedRate() > series.getUndisturbedRate()
            && reduction.getCurrent().schedule().countSteps() <= recording.schedule().countSteps();
    return stabilized.isPassed() || isBetterAndNoLonger ? stabilized : series;
  }

  /**
   * If most hits added or skipped a step, their recording is another schedule. That one is labeled
   * instead, so that a client without the replayer's repairs can run the case.
   */
  private LabelSeries labelRecording(Recording recording) throws InterruptedException {
    long hash = recording.schedule().hashActions();
    LabelSeries series = seriesByHash.get(hash);
    if (series != null) {
      return series;
    }
    progress.enterStage(ShrinkProgress.Stage.CONFIRMING);
    series =
        LabelSeries.runSeries(
            context.runner(),
            context.model(),
            FailureMatcher.renameFailure(context.model(), recording));
    seriesByHash.put(hash, series);
    return labelRecording(series.getTypicalRecording());
  }

  private MinimalCase createCase(LabelSeries series, Minimality minimality, Recording own)
      throws InterruptedException {
    progress.enterStage(ShrinkProgress.Stage.GROUPING);
    context.runner().clearBudget();
    Recording minimal = series.getTypicalRecording();
    boolean isSmaller = UnitTree.listUnits(minimal).size() < UnitTree.listUnits(own).size();
    boolean hasSlipped =
        isSmaller && !causes.haveSameCause(minimal, own) && !differInFaultsOnly(minimal, own);
    boolean needsOwnLabel = hasSlipped || (isSmaller && findSmallestPassed().isEmpty());
    LabelSeries ownSeries =
        needsOwnLabel && context.verifyRecording(own).isPresent() ? labelRecording(own) : null;
    return new MinimalCase(
        series.toLabeledSchedule(),
        minimality,
        causes.findCause(minimal),
        series.isPassed() ? null : findSmallestPassed().orElse(null),
        hasSlipped && ownSeries != null && ownSeries.hasHit()
            ? ownSeries.toLabeledSchedule()
            : null);
  }

  /** The removal of a fault changes the cause, but seldom the bug. */
  private static boolean differInFaultsOnly(Recording minimal, Recording own) {
    return minimal.schedule().hasFault()
        && minimal.toCounterexample().countOperations() == own.toCounterexample().countOperations();
  }

  private Optional<LabeledSchedule> findSmallestPassed() {
    return seriesByHash.values().stream()
        .filter(LabelSeries::isPassed)
        .map(LabelSeries::toLabeledSchedule)
        .min(Comparator.comparingInt(each -> each.counterexample().steps().size()));
  }
}
