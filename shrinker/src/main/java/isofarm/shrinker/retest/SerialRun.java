package isofarm.shrinker.retest;

import isofarm.checker.CheckResult;
import isofarm.checker.Checker;
import isofarm.config.ConsistencyModel;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Statement;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.shrinker.schedule.Schedule;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of a schedule, one after the other on one session. A build that avoids a failure
 * by aborting or ignoring every write does not pass it.
 */
final class SerialRun {
  private static final int SESSION = 1;

  /** In a long history, chance may abort one transaction of this many. */
  private static final int TRANSACTIONS_PER_TOLERATED_ABORT = 10;

  /** The final transaction reads no more keys than this, so that chance seldom aborts it. */
  private static final int FINAL_READ_LIMIT = 8;

  private SerialRun() {}

  /** Every transaction commits, and a last one reads the written keys. */
  static Schedule createSchedule(Schedule schedule) {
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
    for (Step begin : steps.stream().filter(step -> step.hasVerb(Verb.BEGIN)).limit(1).toList()) {
      for (List<Request> body : bodies) {
        Stream.of(List.of(begin.request()), body, List.of(Request.COMMIT))
            .flatMap(List::stream)
            .forEach(request -> serial.add(new Step(SESSION, request, Reply.OK, 0)));
      }
    }
    return Schedule.fromSteps(serial);
  }

  /**
   * Describes why {@code recorded}, the recording of a serial run, does not pass; null if it does.
   */
  static @Nullable String findDefect(Schedule recorded) {
    List<Step> steps = recorded.getSteps();
    List<Step> failed =
        steps.stream().filter(step -> step.reply() instanceof Reply.Failure).toList();
    CheckResult result = Checker.checkSteps(steps, ConsistencyModel.STRICT_SERIALIZABLE);
    if (failed.size()
        > (recorded.isShort() ? 0 : result.transactionCount() / TRANSACTIONS_PER_TOLERATED_ABORT)) {
      return "without concurrency, " + describeFailedStep(failed.get(0));
    }
    return result.anomalies().isEmpty()
        ? null
        : "without concurrency, a read missed an earlier commit";
  }

  static String describeFailedStep(Step step) {
    Object subject = step.isRequest() ? step.request().verb() : step.action();
    return subject + " got -" + ((Reply.Failure) step.reply()).text();
  }
}
