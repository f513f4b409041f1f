package isofarm.shrinker.retest;

import isofarm.checker.Checker;
import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replay;
import isofarm.history.finding.AbsenceRule;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Statement;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.shrinker.schedule.FaultEdits;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of a schedule, one after the other on one session. A build that avoids a failure
 * by aborting or ignoring every write does not pass it.
 */
final class SerialRun {
  private static final String MISSED_COMMIT =
      "without concurrency, a read missed an earlier commit";

  private static final int SESSION = 1;

  /** The final transaction reads no more keys than this, so that chance seldom aborts it. */
  private static final int FINAL_READ_LIMIT = 8;

  /**
   * Written first and read last. The schedule's own keys can all end up deleted, and a build that
   * loses everything would then give the expected reads.
   */
  private static final Request MARKER = new Request(Verb.PUT, "marker", "1");

  /** With sleeps, only the failure's transactions and so many last ones keep their operations. */
  private static final int SLEEPING_TRANSACTION_LIMIT = 8;

  /** The sleeps of all runs together. */
  private static final int SLEEP_BUDGET_MILLIS = 30_000;

  private final Schedule serial;

  /** The transactions of {@link #serial} that stand for those of the failure. */
  private final int[] citedIds;

  /** By transaction id, the number of replays in which it committed. */
  private final Int2IntOpenHashMap commitCounts = new Int2IntOpenHashMap();

  private final Map<Integer, String> errors = new TreeMap<>();

  /** The transactions that got an error reply which is neither a failure nor an abort. */
  private final Set<Integer> refusedIds = new HashSet<>();

  private int runCount;
  private int correctRunCount;
  private boolean hasMissedCommit;

  /** Each transaction that writes is followed by a sleep of {@code lagMillis}. */
  SerialRun(Recording stored, int lagMillis) {
    serial = createSchedule(stored, lagMillis);
    List<Transaction> transactions =
        Transactions.splitSteps(stored.schedule().getSteps()).listTransactions();
    List<Transaction> serialTransactions =
        Transactions.splitSteps(serial.getSteps()).listTransactions();
    Set<Long> storedIds = Set.copyOf(stored.failure().proof().listCoreTransactions());
    citedIds =
        IntStream.range(0, transactions.size())
            .filter(
                index ->
                    storedIds.isEmpty()
                        ? index == transactions.size() - 1
                        : storedIds.contains((long) transactions.get(index).id()))
            // The marker's transaction comes first.
            .filter(index -> index + 1 < serialTransactions.size())
            .map(index -> serialTransactions.get(index + 1).id())
            .toArray();
  }

  Schedule getSchedule() {
    return serial;
  }

  /** Every transaction commits, and a last one reads the written keys after the faults, if any. */
  private static Schedule createSchedule(Recording stored, int lagMillis) {
    List<Step> steps = stored.schedule().getSteps();
    List<List<Request>> bodies = new ArrayList<>(List.of(List.of(MARKER)));
    List<Transaction> transactions = Transactions.splitSteps(steps).listTransactions();
    List<Long> coreIds = stored.failure().proof().listCoreTransactions();
    for (Transaction transaction : transactions) {
      boolean isOmitted =
          lagMillis > 0
              && bodies.size() + SLEEPING_TRANSACTION_LIMIT <= transactions.size()
              && !coreIds.contains((long) transaction.id());
      bodies.add(
          isOmitted
              ? List.of()
              : transaction.operations().stream().map(Statement::request).toList());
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
        if (followsFaults) {
          // A replay would otherwise connect it first, and a restart for a rejoin would close it.
          serial.add(new Step(session, new Action.Connect(1), Reply.OK, 0));
        }
        Stream.of(List.of(begin), bodies.get(index), List.of(Request.COMMIT))
            .flatMap(List::stream)
            .forEach(request -> serial.add(new Step(session, request, Reply.OK, 0)));
        if (lagMillis > 0 && bodies.get(index).stream().anyMatch(each -> each.verb().isWrite())) {
          serial.add(new Step(0, new Action.Sleep(lagMillis), Reply.OK, 0));
        }
      }
    }
    return Schedule.fromSteps(serial);
  }

  /** Returns for each outage its faults, then their ends, then a wait for each node. */
  private static List<Step> listFaultSteps(List<Step> steps) {
    List<Set<Action>> outages = listDistinctOutages(steps);
    int nodeCount =
        outages.isEmpty() ? 0 : Transactions.splitSteps(steps).getFaults().getHighestNode();
    List<Action> actions = new ArrayList<>();
    for (Set<Action> faults : outages) {
      actions.addAll(faults);
      faults.forEach(fault -> actions.add(((Action.FaultStart) fault).createEnd()));
      for (int node = 1; node <= nodeCount; node++) {
        actions.add(new Action.AwaitRecovery(node, 0));
      }
    }
    return actions.stream().map(action -> new Step(0, action, Reply.OK, 0)).toList();
  }

  /**
   * Returns the faults between two waits for a recovery, unless an earlier outage has them all. The
   * faults of several outages together could exceed {@code max_faulty_nodes}.
   */
  private static List<Set<Action>> listDistinctOutages(List<Step> steps) {
    List<Set<Action>> outages = new ArrayList<>();
    Set<Action> faults = new LinkedHashSet<>();
    for (int index = 0; index < steps.size(); index++) {
      Action action = steps.get(index).action();
      if (action.startsFault()) {
        faults.add(action);
      }
      if (action instanceof Action.AwaitRecovery || index == steps.size() - 1) {
        if (!faults.isEmpty() && outages.stream().noneMatch(each -> each.containsAll(faults))) {
          outages.add(new LinkedHashSet<>(faults));
        }
        faults.clear();
      }
    }
    return outages;
  }

  /** Adds a replay of {@link #getSchedule}. */
  void addReplay(Replay replay) {
    Schedule recorded = serial.mapReplay(replay);
    if (!Checker.checkSteps(recorded.getSteps(), ConsistencyModel.STRICT_SERIALIZABLE)
        .anomalies()
        .isEmpty()) {
      runCount++;
      hasMissedCommit |= recorded.getSteps().stream().allMatch(step -> isSettled(step.reply()));
    } else {
      addAcceptedReplay(replay);
    }
  }

  /** Adds a replay whose reads do not explain a pass of the stored schedule. */
  void addAcceptedReplay(Replay replay) {
    Schedule recorded = serial.mapReplay(replay);
    runCount++;
    correctRunCount++;
    for (Transaction transaction :
        Transactions.splitSteps(recorded.getSteps()).listTransactions()) {
      int id = recorded.getId(transaction.id());
      commitCounts.addTo(id, transaction.isCommitted() ? 1 : 0);
      for (int index : transaction.stepIndexes()) {
        if (recorded.getStep(index).reply() instanceof Reply.Failure error) {
          if (!isSettled(error) && !Reply.isUnknown(error)) {
            refusedIds.add(id);
          }
          errors.put(id, "without concurrency, " + describeFailedStep(recorded.getStep(index)));
        }
      }
    }
  }

  /** Returns the number of runs for a short schedule. */
  int countPlannedRuns() {
    long affordableCount = SLEEP_BUDGET_MILLIS / Math.max(1, FaultEdits.countSleepMillis(serial));
    return (int) Math.max(1, Math.min(AbsenceRule.MINIMUM_RUN_COUNT, affordableCount));
  }

  int getRunCount() {
    return runCount;
  }

  /** Returns null if each transaction has committed in a replay with correct reads, or none ran. */
  @Nullable String findDoubt() {
    if (hasMissedCommit || (runCount > 0 && correctRunCount == 0)) {
      return MISSED_COMMIT;
    }
    return errors.entrySet().stream()
        .filter(error -> commitCounts.get(error.getKey().intValue()) == 0)
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether the build works, and only refuses some transactions, as for their size. */
  boolean hasOnlyRefusals() {
    return !hasMissedCommit
        && correctRunCount > 0
        && errors.keySet().stream()
            .allMatch(id -> commitCounts.get(id.intValue()) > 0 || refusedIds.contains(id));
  }

  /** Estimates the probability that chance aborts none of the failure's transactions in a run. */
  double computeCommitProbability() {
    return correctRunCount == 0
        ? 1
        : IntStream.of(citedIds)
            .mapToDouble(id -> (double) commitCounts.get(id) / correctRunCount)
            .reduce(1, (product, rate) -> product * rate);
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
