package isofarm.shrinker.retest;

import static isofarm.shrinker.retest.SerialRun.isSettled;

import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Repetitions;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Failure;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.shrinker.retest.ReplayReport.Divergence;
import isofarm.shrinker.retest.ReplayReport.Outcome;
import isofarm.shrinker.retest.ReplayReport.Run;
import isofarm.shrinker.schedule.Insertions;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.Unit;
import isofarm.shrinker.schedule.UnitTree;
import isofarm.shrinker.statistics.SequentialTest;
import isofarm.shrinker.statistics.SequentialTest.Decision;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import isofarm.shrinker.trial.Failures;
import isofarm.shrinker.trial.ReplayEvaluator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Replays a stored schedule on fresh instances. Its failure is absent only on positive evidence:
 * enough runs in which the target settled every statement and showed no failure of any type, and a
 * {@link SerialRun} that passes.
 */
public final class ReplaySeries {
  private static final double ERROR_PROBABILITY = 1e-6;

  /** Detects a reliable bug that has become a coin toss, in 20 replays. */
  private static final double HIGHEST_FLOOR = 0.5;

  /** Takes 270 replays. */
  private static final double LOWEST_FLOOR = 0.05;

  /** The floor is at most this share of the stored rate, which is only an estimate. */
  private static final double RATE_MARGIN = 0.75;

  /** Gives up on a transaction that has not committed in 20 serial runs. */
  private static final SequentialTest SERIAL_TEST =
      SequentialTest.forAbsence(HIGHEST_FLOOR, ERROR_PROBABILITY);

  private final ConsistencyModel model;
  private final Recording stored;
  private final SequentialTest absenceTest;
  private final ReplayEvaluator runner;
  private final BitSet decisiveIndexes;
  private final List<Run> runs = new ArrayList<>();
  private final SortedMap<String, Counterexample> otherFailures = new TreeMap<>();
  private @Nullable Counterexample reproduction;
  private @Nullable String failureLog;
  private @Nullable String unsettledStatement;

  /** {@code storedSeries} holds the schedule's earlier reproduction rate, if one is known. */
  public ReplaySeries(Finding finding, @Nullable ReplayCounts storedSeries, Replayer replayer) {
    model = finding.origin().model();
    stored = Recording.fromCounterexample(finding.counterexample());
    runner = new ReplayEvaluator(replayer);
    decisiveIndexes = findDecisiveSteps(stored);
    double rate =
        storedSeries == null || storedSeries.runs() == 0
            ? 1
            : (double) storedSeries.hits() / storedSeries.runs();
    absenceTest =
        SequentialTest.forAbsence(
            Math.max(LOWEST_FLOOR, Math.min(HIGHEST_FLOOR, RATE_MARGIN * rate)), ERROR_PROBABILITY);
  }

  /**
   * Returns the steps that the target must settle. In a long history, only the proof's transactions
   * count, or the one in which the target failed, since chance leaves some other statement
   * unsettled in every run.
   */
  private static BitSet findDecisiveSteps(Recording stored) {
    List<Unit> roots = UnitTree.listRoots(stored);
    boolean hasProof = stored.failure() instanceof Anomaly;
    boolean isRecordingValid =
        hasProof || roots.stream().anyMatch(root -> root.kind() == Unit.Kind.FAULT);
    int lastIndex = stored.schedule().getSteps().size() - 1;
    BitSet indexes = new BitSet();
    roots.stream()
        .filter(
            root ->
                root.isCited()
                    || (!hasProof && root.stepIndexes().contains(lastIndex))
                    || stored.schedule().isShort())
        .flatMapToInt(root -> root.stepIndexes().intStream())
        .filter(index -> !isRecordingValid || isSettled(stored.schedule().getStep(index).reply()))
        .forEach(indexes::set);
    return indexes;
  }

  /** Replays once, which can show a failure but not its absence. */
  public ReplayReport replayOnce() throws InterruptedException {
    addRuns(1);
    return createReport(1, "one run cannot show absence");
  }

  /** Replays until a run fails or the failure is shown absent. */
  public ReplayReport replayUntilDecided() throws InterruptedException {
    String doubt = findDoubt(1);
    return createReport(runs.size(), doubt);
  }

  /**
   * Reports {@code runCount} runs. The further runs that absence needs are reported if one fails.
   */
  public ReplayReport replayRuns(int runCount) throws InterruptedException {
    String doubt = findDoubt(runCount);
    return createReport(hasFailed() ? runs.size() : runCount, doubt);
  }

  SequentialTest getAbsenceTest() {
    return absenceTest;
  }

  /** Returns why the runs are no evidence of absence although none failed, or else null. */
  private @Nullable String findDoubt(int firstRunCount) throws InterruptedException {
    addRuns(firstRunCount);
    String doubt = addAbsentRuns(1);
    if (doubt == null && !hasFailed() && !stored.isRepeated() && !stored.schedule().hasFault()) {
      // Fuzzing sends batches, so its history may fail only with them.
      Schedule batched = Insertions.insertBatchStep(stored.schedule());
      recordFailures(batched, runner.collectFreshReplays(batched, 1).get(0));
    }
    SerialRun serial = new SerialRun(stored.schedule());
    for (int attemptCount = 1; doubt == null && !hasFailed(); attemptCount++) {
      Replay replay = runner.collectFreshReplays(serial.getSchedule(), 1).get(0);
      recordFailures(serial.getSchedule(), replay);
      String serialDoubt = serial.addReplay(replay);
      if (serial.hasMissedCommit()) {
        return serialDoubt;
      }
      if (serialDoubt == null) {
        // One serial run of a long schedule already checks many commits.
        return stored.schedule().isShort() ? repeatRuns(serial, attemptCount) : null;
      }
      doubt = SERIAL_TEST.decide(0, attemptCount) == Decision.LOW ? serialDoubt : null;
    }
    return doubt;
  }

  /**
   * Repeats {@code serial} to detect intermittently dropped commits; returns any doubt. Random
   * aborts that made {@code attemptCount} serial runs necessary also hide a failure in as many
   * runs, so it multiplies the run counts of both schedules.
   */
  private @Nullable String repeatRuns(SerialRun serial, int attemptCount)
      throws InterruptedException {
    String doubt = addAbsentRuns(attemptCount);
    if (doubt != null || hasFailed()) {
      return doubt;
    }
    int runCount = attemptCount * (SERIAL_TEST.countMissesToLow(0, 0) - 1);
    for (Replay replay : runner.collectFreshReplays(serial.getSchedule(), runCount)) {
      recordFailures(serial.getSchedule(), replay);
      serial.addReplay(replay);
    }
    return serial.hasMissedCommit() ? SerialRun.MISSED_COMMIT : null;
  }

  /** Replays until {@code factor} times the absent runs that the test needs; returns any doubt. */
  private @Nullable String addAbsentRuns(int factor) throws InterruptedException {
    int requiredCount = factor * absenceTest.countMissesToLow(0, 0);
    while (!hasFailed() && countAbsentRuns() < requiredCount) {
      if (runs.size() - countAbsentRuns() >= requiredCount) {
        return "most runs diverged: " + unsettledStatement;
      }
      addRuns(
          Math.min(
              requiredCount - countAbsentRuns(), Math.max(runs.size(), runner.getParallelism())));
    }
    return null;
  }

  private boolean hasFailed() {
    return reproduction != null || !otherFailures.isEmpty();
  }

  private int countAbsentRuns() {
    return (int) runs.stream().filter(run -> run.outcome() == Outcome.ABSENT).count();
  }

  private void addRuns(int count) throws InterruptedException {
    for (Replay replay : runner.collectFreshReplays(stored.schedule(), count)) {
      Outcome outcome = recordFailures(stored.schedule(), replay);
      TargetFailure failure = replay.failure();
      runs.add(
          new Run(
              outcome == Outcome.ABSENT && !recordSettlement(replay) ? Outcome.DIVERGED : outcome,
              findDivergence(replay),
              failure == null ? null : failure.cause()));
    }
  }

  /**
   * Returns {@code ABSENT} if {@code replay} shows no failure, and {@code DIVERGED} for another.
   */
  private Outcome recordFailures(Schedule schedule, Replay replay) {
    if (replay.failure() != null && failureLog == null) {
      failureLog = replay.targetLog();
    }
    Optional<Recording> match =
        new FailureMatcher(model, stored, Criterion.SIGNATURE).matchReplay(schedule, replay);
    if (match.isPresent()) {
      reproduction = reproduction == null ? match.get().toCounterexample() : reproduction;
      return Outcome.REPRODUCED;
    }
    Outcome outcome = Outcome.ABSENT;
    for (Repetitions.Trace trace : replay.listTraces()) {
      List<Step> steps = schedule.mapReplay(trace.replay()).getSteps();
      for (Failure failure : Failures.listFailures(trace.replay().withSteps(steps), model)) {
        otherFailures.putIfAbsent(failure.signature(), new Counterexample(steps, failure));
        outcome = Outcome.DIVERGED;
      }
    }
    return outcome;
  }

  /** Returns whether each decisive step succeeded, was aborted, or overlapped a fault. */
  private boolean recordSettlement(Replay replay) {
    if (replay.lacksSuspensions()) {
      unsettledStatement =
          "the case suspends a thread of the target, and this system refuses ptrace";
      return false;
    }
    Transactions transactions = Transactions.splitSteps(replay.steps());
    for (int index = 0; index < replay.steps().size(); index++) {
      int sourceIndex = replay.sourceIndexes()[index];
      Step step = replay.steps().get(index);
      if (sourceIndex >= 0
          && decisiveIndexes.get(sourceIndex)
          && !isSettled(step.reply())
          && !overlapsFault(transactions, index, step)) {
        unsettledStatement = SerialRun.describeFailedStep(step);
        return false;
      }
    }
    return true;
  }

  /** The fix of a lost commit may be that the commit now waits until the fault ends it. */
  private static boolean overlapsFault(Transactions transactions, int index, Step step) {
    Transaction transaction = transactions.findTransactionOfStep(index);
    long beginIndex =
        transaction == null ? transactions.getStatementStart(index) : transaction.id();
    return transactions
        .getFaults()
        .getEndIndexesByFault()
        .headMap(index + step.delay(), true)
        .values()
        .stream()
        .anyMatch(endIndex -> endIndex > beginIndex);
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
    return new Divergence(index, stored.schedule().getStep(index), actual);
  }

  private ReplayReport createReport(int runCount, @Nullable String doubt) {
    Outcome outcome = hasFailed() || doubt != null ? Outcome.DIVERGED : Outcome.ABSENT;
    return new ReplayReport(
        reproduction == null ? outcome : Outcome.REPRODUCED,
        List.copyOf(runs.subList(0, runCount)),
        reproduction,
        List.copyOf(otherFailures.values()),
        hasFailed() ? null : doubt,
        failureLog);
  }
}
