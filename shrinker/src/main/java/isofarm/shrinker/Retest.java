package isofarm.shrinker;

import isofarm.base.InconclusiveException;
import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Case;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.run.ReplayMode;
import isofarm.shrinker.AnomalyMatcher.Criterion;
import isofarm.shrinker.RetestResult.Verdict;
import isofarm.shrinker.edit.Recording;
import isofarm.shrinker.edit.Reordering;
import isofarm.shrinker.edit.Schedule;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a new build fixes a case. A build that only moved a snapshot or a lock wait can
 * pass the stored schedule and still fail its neighbors, the schedules that differ from it at one
 * context switch.
 */
public final class Retest {
  private static final int MAXIMUM_NEIGHBORS = 32;
  private static final ReplayCounts NO_REPLAYS = new ReplayCounts(0, 0);

  private final ConsistencyModel model;
  private final Recording stored;
  private final AnomalyMatcher matcher;
  private final int repeatCount;
  private final double storedRate;
  private ReplayCounts storedCounts = NO_REPLAYS;
  private ReplayCounts neighborCounts = NO_REPLAYS;
  private @Nullable ReplayCounts controlCounts;

  private Retest(Case storedCase) {
    model = storedCase.origin().model();
    stored = Recording.fromCounterexample(storedCase.counterexample());
    matcher = new AnomalyMatcher(model, stored, Criterion.TYPE);
    ReplayCounts series = storedCase.replays();
    storedRate = RepeatPolicy.computeRate(series);
    repeatCount = RepeatPolicy.countRepeatsForAbsence(series);
  }

  /** Replays {@code storedCase} and its neighbors on {@code newBuild}, then on {@code control}. */
  public static RetestResult retestCase(
      Case storedCase, Replayer newBuild, @Nullable Replayer control) throws InterruptedException {
    return new Retest(storedCase).decideVerdict(new TrialRunner(newBuild), control);
  }

  private RetestResult decideVerdict(TrialRunner newBuild, @Nullable Replayer control)
      throws InterruptedException {
    AbsenceCheck.Result result = replayStored(newBuild);
    storedCounts = countReplays(result);
    if (result.reproduction() != null) {
      return createResult(
          Verdict.STILL_FAILING, "the stored schedule gives the anomaly", result.reproduction());
    }
    Optional<Recording> neighbor = findFailingNeighbor(newBuild);
    if (neighbor.isPresent()) {
      return createResult(
          Verdict.STILL_FAILING,
          "a neighbor of the stored schedule gives the anomaly",
          neighbor.get());
    }
    if (2 * result.failureCount() > result.runCount()) {
      return createResult(Verdict.INCONCLUSIVE, "the new build crashed or hung", null);
    }
    if (result.isDiverged()) {
      return createResult(Verdict.INCONCLUSIVE, "the replays on the new build diverged", null);
    }
    if (control == null) {
      return createResult(Verdict.ABSENT, "absent on the new build; no control was replayed", null);
    }
    AbsenceCheck.Result controlResult;
    try {
      controlResult = replayStored(new TrialRunner(control));
    } catch (InconclusiveException e) {
      return createResult(
          Verdict.INCONCLUSIVE, "the control did not start: " + e.getMessage(), null);
    }
    controlCounts = countReplays(controlResult);
    return controlResult.reproduction() == null
        ? createResult(Verdict.INCONCLUSIVE, "the control did not reproduce the anomaly", null)
        : createResult(
            Verdict.FIXED, "absent on the new build and reproduced on the control", null);
  }

  private AbsenceCheck.Result replayStored(TrialRunner runner) throws InterruptedException {
    return AbsenceCheck.checkAbsence(
        runner, matcher, List.of(stored.schedule()).iterator(), repeatCount);
  }

  /** Searches with accelerated replays; only a hit on a fresh instance counts. */
  private Optional<Recording> findFailingNeighbor(TrialRunner runner) throws InterruptedException {
    List<Schedule> neighbors = Reordering.listNeighbors(stored.schedule(), MAXIMUM_NEIGHBORS);
    long firstReplayCount = runner.getCost().replayCount();
    // A long case needs accumulated state, which a reset may not clear.
    ReplayMode mode =
        RepeatPolicy.isShort(stored.toCounterexample()) ? ReplayMode.ACCELERATED : ReplayMode.FRESH;
    Reduction search = createReduction(runner, mode);
    Optional<Recording> failing = Optional.empty();
    for (Reduction.Hit hit :
        search.testCandidates(neighbors, Function.identity(), neighbors.size()).hits()) {
      failing =
          createReduction(runner, ReplayMode.FRESH).testPersistently(hit.recording().schedule());
      if (failing.isPresent()) {
        break;
      }
    }
    neighborCounts =
        new ReplayCounts(
            (int) (runner.getCost().replayCount() - firstReplayCount), failing.isPresent() ? 1 : 0);
    return failing;
  }

  private Reduction createReduction(TrialRunner runner, ReplayMode mode) {
    Reduction reduction = new Reduction(runner, model, stored, mode, unused -> {});
    reduction.setCriterion(Criterion.TYPE);
    reduction.expectRate(storedRate);
    return reduction;
  }

  private static ReplayCounts countReplays(AbsenceCheck.Result result) {
    return new ReplayCounts(result.runCount(), result.hitCount());
  }

  private RetestResult createResult(Verdict verdict, String reason, @Nullable Recording recording) {
    return new RetestResult(
        verdict,
        reason,
        storedCounts,
        neighborCounts,
        controlCounts,
        recording == null ? null : recording.toCounterexample());
  }
}
