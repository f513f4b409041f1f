package isofarm.shrinker;

import static java.util.Objects.requireNonNull;

import isofarm.checker.Checker;
import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Step;
import isofarm.shrinker.AnomalyMatcher.Criterion;
import isofarm.shrinker.ReplayReport.Divergence;
import isofarm.shrinker.ReplayReport.Outcome;
import isofarm.shrinker.ReplayReport.Run;
import isofarm.shrinker.edit.Recording;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Replays a stored schedule on fresh instances and classifies each run. */
public final class ReplaySeries {
  /** One disturbed run among these still leaves two equal traces. */
  private static final int RELIABLE_RUN_LIMIT = 3;

  /** A run before the other traces are known. */
  private record ObservedRun(
      boolean isHit, long traceHash, @Nullable Divergence divergence, @Nullable String failure) {}

  private final ConsistencyModel model;
  private final Recording stored;
  private final AnomalyMatcher matcher;
  private final TrialRunner runner;
  private final TraceTally tally = new TraceTally();
  private final List<ObservedRun> observedRuns = new ArrayList<>();
  private final SortedSet<String> otherAnomalies = new TreeSet<>();
  private @Nullable Counterexample reproduction;
  private @Nullable String failureLog;

  public ReplaySeries(Finding finding, Replayer replayer) {
    model = finding.origin().model();
    stored = Recording.fromCounterexample(finding.counterexample());
    matcher = new AnomalyMatcher(model, stored, Criterion.SIGNATURE);
    runner = new TrialRunner(replayer);
  }

  /**
   * Reports {@code runCount} runs. If {@code isRepeatable}, a single miss is compared with further
   * runs, which are reported only if one of them reproduces.
   */
  public ReplayReport replayRuns(int runCount, boolean isRepeatable) throws InterruptedException {
    addRuns(runCount);
    while (isRepeatable
        && reproduction == null
        && tally.getModalCount() < 2
        && observedRuns.size() < RELIABLE_RUN_LIMIT) {
      addRuns(1);
    }
    return createReport(reproduction == null ? runCount : Math.max(runCount, findFirstHit() + 1));
  }

  /**
   * Replays until a run reproduces. A schedule whose stored {@code series} had a miss, or that has
   * none, gets as many runs as a claim of absence needs.
   */
  public ReplayReport replayUntilReproduced(@Nullable ReplayCounts series)
      throws InterruptedException {
    int runLimit =
        series != null && series.hits() == series.runs()
            ? RELIABLE_RUN_LIMIT
            : RepeatPolicy.countRepeatsForAbsence(series == null ? new ReplayCounts(0, 0) : series);
    addRuns(1);
    while (reproduction == null && observedRuns.size() < runLimit) {
      addRuns(Math.min(runner.getParallelism(), runLimit - observedRuns.size()));
    }
    return createReport(observedRuns.size());
  }

  private int findFirstHit() {
    return (int) observedRuns.stream().takeWhile(run -> !run.isHit()).count();
  }

  private void addRuns(int count) throws InterruptedException {
    runner.repeatSchedule(stored.schedule(), ReplayMode.FRESH, count, this::acceptReplay);
  }

  private void acceptReplay(Replay replay) {
    Optional<Recording> match = matcher.matchReplay(stored.schedule(), replay);
    if (match.isEmpty()) {
      Checker.checkSteps(replay.steps(), model)
          .anomalies()
          .forEach(anomaly -> otherAnomalies.add(anomaly.signature()));
    } else if (reproduction == null) {
      reproduction = match.get().toCounterexample();
    }
    if (!replay.isComplete() && failureLog == null) {
      failureLog = replay.targetLog();
    }
    observedRuns.add(
        new ObservedRun(
            match.isPresent(),
            tally.addReplay(replay),
            findDivergence(replay),
            replay.isComplete() ? null : requireNonNull(replay.failure()).cause()));
  }

  private @Nullable Divergence findDivergence(Replay replay) {
    int index = replay.firstDivergentStep();
    if (index < 0) {
      return null;
    }
    Step actual =
        IntStream.range(0, replay.steps().size())
            .filter(position -> replay.sourceIndexes()[position] == index)
            .mapToObj(replay.steps()::get)
            .findFirst()
            .orElse(null);
    return new Divergence(index, stored.schedule().getSteps().get(index), actual);
  }

  private ReplayReport createReport(int runCount) {
    List<Run> runs =
        observedRuns.stream()
            .limit(runCount)
            .map(run -> new Run(classifyRun(run), run.divergence(), run.failure()))
            .toList();
    long absentCount =
        observedRuns.stream().filter(run -> classifyRun(run) == Outcome.ABSENT).count();
    Outcome outcome = 2 * absentCount > observedRuns.size() ? Outcome.ABSENT : Outcome.DIVERGED;
    return new ReplayReport(
        reproduction == null ? outcome : Outcome.REPRODUCED,
        runs,
        reproduction,
        List.copyOf(otherAnomalies),
        failureLog);
  }

  private Outcome classifyRun(ObservedRun run) {
    if (run.isHit()) {
      return Outcome.REPRODUCED;
    }
    return run.failure() == null && tally.isRepeated(run.traceHash())
        ? Outcome.ABSENT
        : Outcome.DIVERGED;
  }
}
