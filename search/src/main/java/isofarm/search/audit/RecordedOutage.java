package isofarm.search.audit;

import isofarm.checker.recovery.SuspectedWrite;
import isofarm.history.step.Action;
import isofarm.history.step.FaultLog;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The faults and sleeps of one outage, from a healthy target to a healthy one, by their position
 * relative to the transaction of a suspected write.
 *
 * @param duringCommit what was released between the COMMIT and its reply
 * @param afterCommit ends all faults, and awaits the recovery
 */
record RecordedOutage(
    List<Action> beforeBegin,
    List<Action> beforeCommit,
    List<Action> duringCommit,
    List<Action> afterCommit,
    boolean racesCommit,
    int nodeCount)
    implements RepeatedFaults {
  static final RecordedOutage EMPTY =
      new RecordedOutage(List.of(), List.of(), List.of(), List.of(), /* racesCommit= */ false, 0);

  /**
   * Returns the first outage that ends after {@code write} began, unless it follows the read that
   * lacks the write, or {@link Restarts} repeats it.
   */
  static Optional<RecordedOutage> findOutage(List<Step> steps, SuspectedWrite write) {
    Transactions transactions = Transactions.splitSteps(steps);
    FaultLog faults = transactions.getFaults();
    Transaction writer = transactions.findTransactionOfStep(write.writerStart());
    int start = 0;
    int end = -1;
    for (Map.Entry<Integer, Integer> fault : faults.getEndIndexesByFault().entrySet()) {
      if (fault.getKey() > end && (end < 0 || hasRecovery(steps.subList(end, fault.getKey())))) {
        if (end > write.writerStart()) {
          break;
        }
        start = fault.getKey();
      }
      end = Math.max(end, fault.getValue());
    }
    if (writer == null
        || end <= write.writerStart()
        || end >= steps.size()
        || start > write.readerStart()) {
      return Optional.empty();
    }
    int commit =
        writer
            .stepIndexes()
            .intStream()
            .filter(index -> steps.get(index).hasVerb(Verb.COMMIT))
            .findFirst()
            .orElse(writer.endIndex());
    RecordedOutage outage =
        new RecordedOutage(
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            steps.get(commit).raced(),
            faults.getHighestNode());
    boolean hasOnlyLaterKills = start > writer.endIndex();
    for (int index = start; index <= end; index++) {
      Action action = steps.get(index).action();
      hasOnlyLaterKills &= !action.startsFault() || action instanceof Action.Kill;
      if (action.listNodes().isEmpty() && !(action instanceof Action.Sleep)) {
        continue;
      }
      if (index < commit) {
        (index < writer.id() ? outage.beforeBegin : outage.beforeCommit).add(action);
      } else {
        (index <= writer.endIndex() ? outage.duringCommit : outage.afterCommit).add(action);
      }
    }
    IntStream.rangeClosed(1, outage.nodeCount)
        .forEach(node -> outage.afterCommit.add(new Action.AwaitRecovery(node, 0)));
    return hasOnlyLaterKills ? Optional.empty() : Optional.of(outage);
  }

  private static boolean hasRecovery(List<Step> steps) {
    return steps.stream().anyMatch(step -> step.action() instanceof Action.AwaitRecovery);
  }

  @Override
  public void prepareTransaction(AuditScript script) {
    script.surroundNextTransaction(this);
  }
}
