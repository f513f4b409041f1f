package isofarm.shrinker;

import isofarm.checker.inference.KeyAccesses;
import isofarm.checker.recovery.LostWrites;
import isofarm.config.ConsistencyModel;
import isofarm.history.finding.Counterexample;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Statement;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.table.History;
import isofarm.history.table.StepTabulator;
import isofarm.shrinker.retest.VisibilityTimeout;
import isofarm.shrinker.schedule.LossEvidence;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.trial.ReplayEvaluator;
import java.util.List;

/**
 * Tells whether a reduction has turned a lost write into one that is only late. It repeats the
 * proof's reads after the {@link VisibilityTimeout}, which the run waited for but did not record.
 */
record LateWriteCheck(ReplayEvaluator evaluator, ConsistencyModel model) {
  enum Result {
    /** The write is lost, or the failure does not rest on a short quiet period. */
    CONFIRMED,
    LATE,
    NOT_REPRODUCED
  }

  /** Replays {@code failure} up to {@code attemptCount} times, until its write is missing. */
  Result checkFailure(Counterexample failure, int attemptCount) throws InterruptedException {
    VisibilityTimeout timeout = VisibilityTimeout.forEvaluator(evaluator);
    List<Long> readerIds =
        timeout.needsConfirmation(failure) ? listReadersOfLosses(failure.steps()) : List.of();
    if (readerIds.isEmpty()) {
      return Result.CONFIRMED;
    }
    Schedule schedule =
        appendReads(failure.steps(), readerIds.get(readerIds.size() - 1), timeout.getMillis());
    for (int attempt = 0; attempt < attemptCount; attempt++) {
      List<Step> steps = schedule.mapReplay(evaluator.runReplayWithWaits(schedule)).getSteps();
      List<Long> replayedIds = listReadersOfLosses(steps);
      if (replayedIds.isEmpty()) {
        continue;
      }
      List<Transaction> transactions = Transactions.splitSteps(steps).listTransactions();
      Transaction last = transactions.get(transactions.size() - 1);
      if (last.isCommitted()
          && countQuietPeriods(steps) == countQuietPeriods(schedule.getSteps())) {
        return replayedIds.contains((long) last.id()) ? Result.CONFIRMED : Result.LATE;
      }
    }
    return Result.NOT_REPRODUCED;
  }

  private static long countQuietPeriods(List<Step> steps) {
    return steps.stream().filter(step -> step.action() instanceof Action.Quiesce).count();
  }

  /** Returns whether one replay of {@code reduced}, with its own quiet periods, proves a loss. */
  boolean losesWrite(ReducedFinding reduced) throws InterruptedException {
    Schedule schedule = Schedule.fromSteps(reduced.counterexample().steps());
    return !listReadersOfLosses(evaluator.runReplayWithWaits(schedule).steps()).isEmpty();
  }

  /** Returns the transactions that lack a write after a quiet period, in ascending order. */
  List<Long> listReadersOfLosses(List<Step> steps) {
    History history = StepTabulator.tabulateSteps(steps);
    return LostWrites.findAnomalies(history, new KeyAccesses(history), model).stream()
        .map(anomaly -> anomaly.proof().observations().get(1).transaction())
        .toList();
  }

  private static Schedule appendReads(List<Step> steps, long readerId, int quietMillis) {
    Transactions transactions = Transactions.splitSteps(steps);
    Transaction reader = transactions.getTransaction(readerId);
    LossEvidence evidence = new LossEvidence(steps);
    evidence.addQuietPeriod(quietMillis);
    evidence.beginTransaction(transactions.getFaults().getNode(reader.session()));
    for (Statement operation : reader.operations()) {
      if (operation.request().verb().isRead() || operation.isUnchangedWrite()) {
        evidence.addStep(operation.request(), operation.reply());
      }
    }
    evidence.addStep(Request.COMMIT, Reply.OK);
    return Schedule.fromSteps(evidence.getSteps());
  }
}
