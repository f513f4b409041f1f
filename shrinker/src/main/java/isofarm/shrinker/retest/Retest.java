package isofarm.shrinker.retest;

import isofarm.base.InconclusiveException;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Case;
import isofarm.history.finding.CaseVerdict;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Failure;
import isofarm.history.run.ReplayMode;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Reordering;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.statistics.SequentialTest;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import isofarm.shrinker.trial.ReplayEvaluator;
import isofarm.shrinker.trial.Trial;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a new build fixes a case. A build that only moved a snapshot or a lock wait can
 * pass the stored schedule and still fail its neighbors, the schedules that differ from it at one
 * context switch.
 */
public final class Retest {
  private static final int MAXIMUM_NEIGHBOR_COUNT = 32;

  /**
   * The accepted probability of missing one neighbor that fails at the floor of the absence test.
   */
  private static final double NEIGHBOR_MISS_PROBABILITY = 0.5;

  private final Case storedCase;
  private final Recording stored;
  private ReplayCounts storedCounts = new ReplayCounts(0, 0);
  private ReplayCounts neighborCounts = new ReplayCounts(0, 0);
  private @Nullable ReplayCounts controlCounts;

  private Retest(Case storedCase) {
    this.storedCase = storedCase;
    stored = Recording.fromCounterexample(storedCase.counterexample());
  }

  /** Replays {@code storedCase} and its neighbors on {@code newBuild}, then on {@code control}. */
  public static RetestResult retestCase(
      Case storedCase, Replayer newBuild, @Nullable Replayer control) throws InterruptedException {
    return new Retest(storedCase).decideVerdict(newBuild, control);
  }

  private RetestResult decideVerdict(Replayer newBuild, @Nullable Replayer control)
      throws InterruptedException {
    ReplaySeries series = createSeries(newBuild);
    ReplayReport report = series.replayUntilDecided();
    storedCounts = countReplays(report);
    Optional<Counterexample> reproduction = findOwnFailure(report);
    if (reproduction.isPresent()) {
      return createResult(
          CaseVerdict.STILL_FAILING, "the stored schedule gives the anomaly", reproduction.get());
    }
    if (!report.otherFailures().isEmpty()) {
      Counterexample other = report.otherFailures().get(0);
      return createResult(
          CaseVerdict.INCONCLUSIVE,
          "the new build shows another failure: " + other.failure().signature(),
          other);
    }
    if (report.doubt() != null) {
      return createResult(CaseVerdict.INCONCLUSIVE, report.doubt(), null);
    }
    Optional<Recording> neighbor =
        findFailingNeighbor(new ReplayEvaluator(newBuild), series.getAbsenceTest().highRate());
    if (neighbor.isPresent()) {
      return createResult(
          CaseVerdict.STILL_FAILING,
          "a neighbor of the stored schedule gives the anomaly",
          neighbor.get().toCounterexample());
    }
    return control == null
        ? createResult(CaseVerdict.ABSENT, "absent on the new build; no control was replayed", null)
        : replayControl(control);
  }

  private RetestResult replayControl(Replayer control) throws InterruptedException {
    try {
      controlCounts = countReplays(createSeries(control).replayUntilDecided());
    } catch (InconclusiveException e) {
      return createResult(
          CaseVerdict.INCONCLUSIVE, "the control did not start: " + e.getMessage(), null);
    }
    return controlCounts.hits() == 0
        ? createResult(CaseVerdict.INCONCLUSIVE, "the control did not reproduce the anomaly", null)
        : createResult(
            CaseVerdict.FIXED, "absent on the new build and reproduced on the control", null);
  }

  private ReplaySeries createSeries(Replayer replayer) {
    return new ReplaySeries(
        new Finding(storedCase.origin(), storedCase.counterexample()),
        storedCase.replays(),
        replayer);
  }

  private Optional<Counterexample> findOwnFailure(ReplayReport report) {
    return Stream.concat(Stream.ofNullable(report.reproduction()), report.otherFailures().stream())
        .filter(each -> hasOwnType(each.failure()))
        .findFirst();
  }

  private boolean hasOwnType(Failure failure) {
    return failure instanceof Anomaly
        ? failure.anomaly().equals(stored.failure().anomaly())
        : failure.equals(stored.failure());
  }

  private ReplayCounts countReplays(ReplayReport report) {
    int hitCount = report.countRuns(ReplayReport.Outcome.REPRODUCED);
    return new ReplayCounts(
        report.runs().size(), findOwnFailure(report).isPresent() ? Math.max(1, hitCount) : 0);
  }

  /** Searches with accelerated replays; only a hit on a fresh instance counts. */
  private Optional<Recording> findFailingNeighbor(ReplayEvaluator runner, double floor)
      throws InterruptedException {
    SequentialTest test = SequentialTest.forAbsence(floor, NEIGHBOR_MISS_PROBABILITY);
    Optional<Recording> failing = Optional.empty();
    // The context switches of an unreduced history mostly have nothing to do with its failure.
    boolean isReduced = stored.schedule().isShort() || storedCase.minimality() != null;
    // The repetitions of a race block already vary its timing.
    for (Schedule neighbor :
        Reordering.listNeighbors(
            stored.schedule(), isReduced && !stored.isRepeated() ? MAXIMUM_NEIGHBOR_COUNT : 0)) {
      // A long case needs accumulated state, which a reset may not clear.
      if (failing.isEmpty()
          && (!neighbor.isShort()
              || testNeighbor(runner, neighbor, test, ReplayMode.ACCELERATED).isPresent())) {
        failing = testNeighbor(runner, neighbor, test, ReplayMode.FRESH);
      }
    }
    neighborCounts =
        new ReplayCounts((int) runner.getCost().replayCount(), failing.isPresent() ? 1 : 0);
    return failing;
  }

  private Optional<Recording> testNeighbor(
      ReplayEvaluator runner, Schedule neighbor, SequentialTest test, ReplayMode mode)
      throws InterruptedException {
    FailureMatcher matcher = new FailureMatcher(storedCase.origin().model(), stored, Criterion.ANY);
    return runner
        .runTrial(new Trial(neighbor, matcher, test, test.countMissesToLow(0, 0)), mode)
        .filter(hit -> hasOwnType(hit.failure()));
  }

  private RetestResult createResult(
      CaseVerdict verdict, String reason, @Nullable Counterexample reproduction) {
    return new RetestResult(
        verdict, reason, storedCounts, neighborCounts, controlCounts, reproduction);
  }
}
