package isofarm.shrinker.retest;

import isofarm.checker.Checker;
import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replay;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Statement;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.shrinker.schedule.Schedule;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of a schedule, one after the other on one session. A build that avoids a failure
 * by aborting or ignoring every write does not pass it.
 */
final class SerialRun {
  static final String MISSED_COMMIT = "without concurrency, a read missed an earlier commit";

  private static final int SESSION = 1;

  /** The final transaction reads no more keys than this, so that chance seldom aborts it. */
  private static final int FINAL_READ_LIMIT = 8;

  private final Schedule serial;
  private final BitSet committedIds = new BitSet();
  private boolean hasMissedCommit;

  SerialRun(Schedule schedule) {
    serial = createSchedule(schedule);
  }

  Schedule getSchedule() {
    return serial;
  }

  /** Every transaction commits, and a last one reads the written keys after the faults, if any. */
  private static Schedule createSchedule(Schedule schedule) {
    List<Step> steps = schedule.getSteps();
    List<List<Request>> bodies = new ArrayList<>();
    for (Transaction transaction : Transactions.splitSteps(steps).listTransactions()) {
      bodies.add(transaction.operations().stream().map(Statement::request).toList());
    }
    bodies.add(
        bodies.stream()
            .flatMap(List::stream)
            .filter(request -> request.verb().isWrite())
            .map(write -> new Request(Verb.GET, write.first(), ""))
            .distinct()
            .limit(FINAL_READ_LIMIT)
            .toList());
    List<Step> serial = new ArrayList<>();
    for (Request begin : TransactionMode.findDefaultBegin(steps).stream().toList()) {
      List<Step> faultSteps = listFaultSteps(steps);
      for (int index = 0; index < bodies.size(); index++) {
        boolean followsFaults = index == bodies.size() - 1 && serial.addAll(faultSteps);
        int session = followsFaults ? SESSION + 1 : SESSION;
        Stream.of(List.of(begin), bodies.get(index), List.of(Request.COMMIT))
            .flatMap(List::stream)
            .forEach(request -> serial.add(new Step(session, request, Reply.OK, 0)));
      }
    }
    return Schedule.fromSteps(serial);
  }

  /** Returns each distinct fault of {@code steps}, then their ends, then a wait for each node. */
  private static List<Step> listFaultSteps(List<Step> steps) {
    List<Action> faults =
        steps.stream().map(Step::action).filter(Action::startsFault).distinct().toList();
    List<Action> actions = new ArrayList<>(faults);
    for (Action fault : faults) {
      int node = fault.listNodes().get(0);
      if (fault instanceof Action.Stall stall) {
        actions.add(new Action.Heal(node, stall.to()));
      } else {
        actions.add(
            fault instanceof Action.Kill ? new Action.Start(node) : new Action.Resume(node));
      }
    }
    int nodeCount =
        faults.isEmpty() ? 0 : Transactions.splitSteps(steps).getFaults().getHighestNode();
    for (int node = 1; node <= nodeCount; node++) {
      actions.add(new Action.AwaitRecovery(node, 0));
    }
    return actions.stream().map(action -> new Step(0, action, Reply.OK, 0)).toList();
  }

  /**
   * Adds a replay of {@link #getSchedule}. Returns null once each transaction has committed in a
   * replay with correct reads, and otherwise what is missing.
   */
  @Nullable String addReplay(Replay replay) {
    Schedule recorded = serial.mapReplay(replay);
    if (!Checker.checkSteps(recorded.getSteps(), ConsistencyModel.STRICT_SERIALIZABLE)
        .anomalies()
        .isEmpty()) {
      hasMissedCommit |= recorded.getSteps().stream().allMatch(step -> isSettled(step.reply()));
      return MISSED_COMMIT;
    }
    String doubt = null;
    for (Transaction transaction :
        Transactions.splitSteps(recorded.getSteps()).listTransactions()) {
      int id = recorded.getId(transaction.id());
      if (transaction.isCommitted()) {
        committedIds.set(id);
      }
      for (int index : transaction.stepIndexes()) {
        if (!committedIds.get(id) && recorded.getStep(index).reply() instanceof Reply.Failure) {
          doubt = "without concurrency, " + describeFailedStep(recorded.getStep(index));
        }
      }
    }
    return doubt;
  }

  /** Returns whether any replay without an unknown outcome had an incorrect read. */
  boolean hasMissedCommit() {
    return hasMissedCommit;
  }

  static boolean isSettled(Reply reply) {
    return !(reply instanceof Reply.Failure) || Reply.isAborted(reply);
  }

  static String describeFailedStep(Step step) {
    Object subject = step.isRequest() ? step.request().verb() : step.action();
    return subject + " got -" + ((Reply.Failure) step.reply()).text();
  }
}
