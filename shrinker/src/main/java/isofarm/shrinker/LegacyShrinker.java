package isofarm.shrinker;

import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Minimality;
import isofarm.history.run.ReplayMode;
import isofarm.shrinker.AnomalyMatcher.Criterion;
import isofarm.shrinker.ShrinkProgress.Stage;
import isofarm.shrinker.ShrinkResult.ConfirmedSchedule;
import isofarm.shrinker.edit.Recording;
import isofarm.shrinker.edit.Rewrites;
import isofarm.shrinker.edit.Schedule;
import isofarm.shrinker.edit.Units;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Turns a finding into a labeled, 1-minimal case. The package overview lists the stages. */
final class LegacyShrinker {
  /** The larger schedules that get a series of their own when the minimal case is flaky. */
  private static final int MAXIMUM_FALLBACK_SERIES = 2;

  private static final int MAXIMUM_FALLBACK_STEPS = 5000;

  /** A longer case needs accumulated state, which the other schedules of a pack would disturb. */
  private static final int MAXIMUM_PACKED_STEPS = 100;

  /** Each rename follows a removal, so only a target whose replies vary can reach this limit. */
  private static final int MAXIMUM_RENAMES = 16;

  /** A case with this rate passes its series less than once in ten times. */
  private static final double INTERMITTENT_RATE = 0.8;

  private final ConsistencyModel model;
  private final ShrinkListener listener;
  private final ProgressTracker progress;
  private final TrialRunner runner;
  private final ScheduleSearch search;

  /** Every series so far, since no schedule gets a second one. */
  private final List<CaseSeries> completedSeries = new ArrayList<>();

  private LegacyShrinker(
      ConsistencyModel model,
      Counterexample finding,
      @Nullable Counterexample checkpoint,
      Replayer replayer,
      ShrinkListener listener) {
    this.listener = listener;
    this.model = model;
    List<Counterexample> sources =
        checkpoint == null ? List.of(finding) : List.of(checkpoint, finding);
    progress = new ProgressTracker(listener, sources.get(0).countOperations());
    runner = new TrialRunner(replayer, progress::reportCost);
    Checkpoints checkpoints = new Checkpoints(runner, model, listener, sources.get(0));
    search = new ScheduleSearch(runner, model, sources, checkpoints, progress);
  }

  /**
   * Shrinks {@code finding}, resuming from {@code checkpoint} if that still reproduces. An
   * interrupt ends the shrink and cancels its queued replays.
   */
  public static ShrinkResult shrinkFinding(
      ConsistencyModel model,
      Counterexample finding,
      @Nullable Counterexample checkpoint,
      Replayer replayer,
      ShrinkListener listener)
      throws InterruptedException {
    return new LegacyShrinker(model, finding, checkpoint, replayer, listener).shrinkToCase();
  }

  private ShrinkResult shrinkToCase() throws InterruptedException {
    int renameCount = 0;
    while (true) {
      Optional<Recording> reduced = search.findReducedRecording();
      if (reduced.isEmpty()) {
        return new ShrinkResult.NotReproducible(runner.getCost());
      }
      Optional<Recording> renamed = AnomalyMatcher.findRenamedRecording(model, reduced.get());
      if (renamed.isPresent() && renameCount++ < MAXIMUM_RENAMES) {
        search.restartFrom(renamed.get());
        continue;
      }
      CaseSeries series = labelRecording(reduced.get());
      Recording recording = series.getTypicalRecording();
      Minimality minimality =
          RepeatPolicy.chooseMinimality(
              recording.toCounterexample().countOperations(), series.getUndivergedCounts());
      AbsenceCheck.Result removals = checkRemovals(recording, minimality);
      if (removals.reproduction() == null) {
        boolean isMinimal =
            !removals.isDiverged() && AnomalyMatcher.isReportedByChecker(model, recording);
        return createResult(series, isMinimal ? minimality : null);
      }
      search.continueFrom(removals.reproduction(), series.getCounts());
    }
  }

  /**
   * Runs the series. A flaky schedule is replaced by an equally small one that fails more often.
   */
  private CaseSeries labelRecording(Recording recording) throws InterruptedException {
    progress.enterStage(Stage.CONFIRMING);
    CaseSeries series = runSeriesOnce(recording);
    if (series.isPassed()) {
      return series;
    }
    for (Recording alternative : listEquallySmallAlternatives(recording)) {
      CaseSeries alternativeSeries = runSeriesOnce(alternative);
      if (RepeatPolicy.computeRate(alternativeSeries.getCounts())
          > RepeatPolicy.computeRate(series.getCounts())) {
        return alternativeSeries;
      }
    }
    Optional<Recording> unsimplified = findUnsimplifiedRecording(series);
    if (unsimplified.isPresent() && runSeriesOnce(unsimplified.get()).isPassed()) {
      return runSeriesOnce(unsimplified.get());
    }
    return series;
  }

  /**
   * Returns the equally small recording from before simplifying, if {@code series} often missed in
   * one way. A new key or order may then have reached an intermittent bug from a reliable one.
   */
  private Optional<Recording> findUnsimplifiedRecording(CaseSeries series) {
    Counterexample simplified = series.getTypicalRecording().toCounterexample();
    return search.listMilestones().stream()
        .findFirst()
        .filter(
            unused -> RepeatPolicy.computeRate(series.getUndivergedCounts()) < INTERMITTENT_RATE)
        .filter(each -> each.anomaly().anomaly().equals(simplified.anomaly().anomaly()))
        .filter(
            each -> CounterexampleOrder.BY_SIZE.compare(each.toCounterexample(), simplified) == 0);
  }

  /** Returns a variant that needs no abort by a timer, if {@code recording} has such an abort. */
  private List<Recording> listEquallySmallAlternatives(Recording recording)
      throws InterruptedException {
    Schedule explicit = Rewrites.makeAbortsExplicit(recording.schedule());
    if (explicit.hasSameRequests(recording.schedule())) {
      return List.of();
    }
    Reduction probe = new Reduction(runner, model, recording, ReplayMode.FRESH, unused -> {});
    return probe.testPersistently(explicit).stream().toList();
  }

  private CaseSeries runSeriesOnce(Recording recording) throws InterruptedException {
    for (CaseSeries series : completedSeries) {
      if (series.getTypicalRecording().schedule().hasSameRequests(recording.schedule())) {
        return series;
      }
    }
    CaseSeries series = CaseSeries.runSeries(runner, model, recording);
    completedSeries.add(series);
    if (series.isPassed()) {
      listener.acceptConfirmed(series.getTypicalRecording().toCounterexample(), series.getCounts());
    }
    return series;
  }

  private AbsenceCheck.Result checkRemovals(Recording recording, Minimality minimality)
      throws InterruptedException {
    progress.enterStage(Stage.CHECKING_MINIMALITY);
    AnomalyMatcher matcher = new AnomalyMatcher(model, recording, Criterion.TYPE);
    int repeatCount = RepeatPolicy.countRepeats(minimality);
    Iterator<Schedule> removals =
        new Units(recording)
            .listAllUnits()
            .intStream()
            .mapToObj(unit -> recording.schedule().removeUnits(IntSet.of(unit)))
            .filter(
                each -> !ReplyEnumeration.isImpossible(each.getSteps(), model, recording.anomaly()))
            .iterator();
    if (recording.schedule().countSteps() <= MAXIMUM_PACKED_STEPS) {
      List<Schedule> listed = new ArrayList<>();
      removals.forEachRemaining(listed::add);
      PackedAbsenceCheck.Result packed =
          PackedAbsenceCheck.checkAbsence(
              runner, matcher, recording.schedule(), listed, repeatCount);
      if (packed.reproduction() != null) {
        return new AbsenceCheck.Result(packed.reproduction(), false, 1, 1, 0);
      }
      removals = packed.undecided().iterator();
    }
    return AbsenceCheck.checkAbsence(runner, matcher, removals, repeatCount);
  }

  private ShrinkResult createResult(CaseSeries series, @Nullable Minimality minimality)
      throws InterruptedException {
    ConfirmedSchedule smallestConfirmed = series.isPassed() ? null : findSmallestConfirmed();
    progress.enterStage(Stage.GROUPING);
    Recording recording = series.getTypicalRecording();
    return new ShrinkResult.Shrunk(
        recording.toCounterexample(),
        series.getLabel(),
        series.getCounts(),
        minimality,
        series.getTargetLog(),
        Grouping.computeGroupKey(search.normalizeCase(recording, series)),
        smallestConfirmed,
        runner.getCost());
  }

  private @Nullable ConfirmedSchedule findSmallestConfirmed() throws InterruptedException {
    progress.enterStage(Stage.CONFIRMING);
    int seriesLimit = completedSeries.size() + MAXIMUM_FALLBACK_SERIES;
    for (Recording milestone : search.listMilestones()) {
      if (completedSeries.size() == seriesLimit
          || milestone.schedule().countSteps() > MAXIMUM_FALLBACK_STEPS
          || runSeriesOnce(milestone).isPassed()) {
        break;
      }
    }
    return completedSeries.stream()
        .filter(CaseSeries::isPassed)
        .map(
            each ->
                new ConfirmedSchedule(
                    each.getTypicalRecording().toCounterexample(), each.getCounts()))
        .min((a, b) -> CounterexampleOrder.TOTAL.compare(a.counterexample(), b.counterexample()))
        .orElse(null);
  }
}
