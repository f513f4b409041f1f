package isofarm.checker;

import isofarm.config.ConsistencyModel;
import isofarm.history.step.Outcome;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.ScanOptions;
import isofarm.history.step.Step;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A small random run on a database that isolates badly: reads return a snapshot, the latest state,
 * an older state or, rarely, uncommitted data. Statements yield, commits reply late, and unknown
 * commits take effect late or never.
 */
final class SimulatedRun {
  enum Workload {
    LIST_APPEND,
    LIST_APPEND_WITH_SCANS,
    REGISTER,
    REGISTER_WITH_DELETES_AND_SCANS,
    /** A first transaction writes every key, so that no read shows the initial state. */
    LOADED_REGISTER,
    REPEATED_VALUES,
    MIXED_WRITES,
    /** A third of the transactions run at a weaker level, on any other workload. */
    MIXED_LEVELS,
    /** Scans may run backwards and have a limit. */
    SCAN_OPTIONS,
    RANGE_DELETES,
    SAVEPOINTS,
    CONDITIONAL_PUTS,
    /** The last four together, with appends and mixed levels. */
    ALL_OPERATIONS;

    List<Verb> listVerbs() {
      return switch (this) {
        case LIST_APPEND -> List.of(Verb.GET, Verb.APPEND);
        case LIST_APPEND_WITH_SCANS -> List.of(Verb.GET, Verb.SCAN, Verb.APPEND, Verb.APPEND);
        case SCAN_OPTIONS ->
            List.of(Verb.SCAN, Verb.SCAN, Verb.PUT, Verb.PUT, Verb.PUT, Verb.DELETE);
        case RANGE_DELETES ->
            List.of(Verb.GET, Verb.GET, Verb.SCAN, Verb.PUT, Verb.PUT, Verb.DELETERANGE);
        case SAVEPOINTS ->
            List.of(
                Verb.GET,
                Verb.GET,
                Verb.PUT,
                Verb.PUT,
                Verb.SAVEPOINT,
                Verb.ROLLBACKTO,
                Verb.ROLLBACKTO);
        case CONDITIONAL_PUTS -> List.of(Verb.GET, Verb.PUT, Verb.PUTIF, Verb.PUTIF);
        case ALL_OPERATIONS -> Stream.of(Verb.values()).filter(Verb::isOperation).toList();
        case REGISTER -> List.of(Verb.GET, Verb.GETFORUPDATE, Verb.PUT, Verb.PUT);
        case LOADED_REGISTER, REPEATED_VALUES -> List.of(Verb.GET, Verb.PUT);
        case MIXED_WRITES, MIXED_LEVELS ->
            List.of(Verb.GET, Verb.GET, Verb.SCAN, Verb.PUT, Verb.APPEND, Verb.APPEND, Verb.DELETE);
        case REGISTER_WITH_DELETES_AND_SCANS ->
            List.of(Verb.GET, Verb.GET, Verb.SCAN, Verb.PUT, Verb.PUT, Verb.DELETE);
      };
    }
  }

  /** What the simulation knows of a transaction, independently of the product's splitter. */
  static final class SimulatedTransaction {
    /** The operations that no ROLLBACKTO has undone, and the savepoints among them. */
    final List<Step> operations = new ArrayList<>();

    int session;
    int start;
    int end;
    int snapshot;
    ConsistencyModel ownModel;
    Outcome outcome = Outcome.ABORTED;
  }

  static final List<String> KEYS = List.of("a", "b", "c");

  final List<Step> steps = new ArrayList<>();
  final List<SimulatedTransaction> transactions = new ArrayList<>();

  private final SplittableRandom random;
  private final Workload workload;
  private final boolean mixesLevels;
  private final int keyCount;
  private final boolean repeatsValues;
  private final double stalenessRate;
  private final List<Map<String, String>> states = new ArrayList<>(List.of(Map.of()));
  private final List<SimulatedTransaction> lateCommits = new ArrayList<>();

  SimulatedRun(long seed, Workload requested) {
    this(seed, requested, false);
  }

  /** With {@code loadsKeys}, a first transaction writes every key in any workload. */
  SimulatedRun(long seed, Workload requested, boolean loadsKeys) {
    random = new SplittableRandom(seed);
    mixesLevels =
        requested == Workload.MIXED_LEVELS
            || (requested == Workload.ALL_OPERATIONS && random.nextBoolean());
    workload =
        requested == Workload.MIXED_LEVELS
            ? Workload.values()[random.nextInt(requested.ordinal())]
            : requested;
    keyCount = 1 + random.nextInt(KEYS.size());
    stalenessRate = random.nextBoolean() ? 0 : 0.3;
    SimulatedTransaction[] open = new SimulatedTransaction[2 + random.nextInt(3)];
    int[] busyUntil = new int[open.length];
    int transactionLimit = 2 + random.nextInt(4);
    repeatsValues =
        workload == Workload.REPEATED_VALUES
            || (workload == Workload.MIXED_WRITES && random.nextBoolean());
    if (loadsKeys || workload == Workload.LOADED_REGISTER) {
      loadKeys();
      transactionLimit += 2;
    }
    for (int tick = 0; tick < 48; tick++) {
      int session = random.nextInt(open.length);
      if (!lateCommits.isEmpty() && random.nextInt(4) == 0) {
        installWrites(lateCommits.remove(0));
      }
      if (open[session] == null) {
        if (transactions.size() < transactionLimit && busyUntil[session] < steps.size() + 1) {
          open[session] = beginTransaction(session);
        }
      } else if (random.nextInt(workload.listVerbs().contains(Verb.SAVEPOINT) ? 8 : 4)
          >= open[session].operations.size()) {
        runOperation(open[session]);
      } else {
        endTransaction(open[session]);
        busyUntil[session] = open[session].end + 1;
        open[session] = null;
      }
    }
    for (SimulatedTransaction transaction : transactions) {
      if (transaction.outcome == Outcome.COMMITTED && transaction.end >= steps.size()) {
        transaction.outcome = Outcome.UNKNOWN;
      }
    }
  }

  static Map<String, String> applyWrites(Map<String, String> state, List<Step> operations) {
    Map<String, String> result = new TreeMap<>(state);
    for (Step operation : operations) {
      Request request = operation.request();
      switch (request.verb()) {
        case PUT -> result.put(request.first(), request.second());
        case APPEND -> result.merge(request.first(), request.second(), String::concat);
        case DELETE -> result.remove(request.first());
        case DELETERANGE -> result.keySet().removeIf(request::coversKey);
        case PUTIF -> {
          if (operation.reply().equals(Reply.MATCHED)) {
            result.put(request.first(), request.second());
          }
        }
        default -> {}
      }
    }
    return result;
  }

  private SimulatedTransaction beginTransaction(int session) {
    SimulatedTransaction transaction = new SimulatedTransaction();
    transaction.session = session;
    transaction.start = steps.size();
    transaction.snapshot =
        random.nextDouble() < stalenessRate ? random.nextInt(states.size()) : states.size() - 1;
    transactions.add(transaction);
    if (mixesLevels && random.nextInt(3) == 0) {
      transaction.ownModel =
          random.nextBoolean()
              ? ConsistencyModel.READ_COMMITTED
              : ConsistencyModel.SNAPSHOT_ISOLATION;
    }
    String level = Objects.toString(transaction.ownModel, "serializable");
    addStatement(
        session, new TransactionMode(level, false, transaction.ownModel).toRequest(), Reply.OK, 0);
    return transaction;
  }

  private void loadKeys() {
    SimulatedTransaction transaction = beginTransaction(0);
    for (String key : KEYS) {
      Step write = new Step(0, new Request(Verb.PUT, key, "0"), Reply.OK, 0);
      transaction.operations.add(write);
      steps.add(write);
    }
    transaction.outcome = Outcome.COMMITTED;
    transaction.end = steps.size();
    steps.add(new Step(0, Request.COMMIT, Reply.OK, 0));
    states.set(0, applyWrites(Map.of(), transaction.operations));
  }

  private String chooseValue(String terminator) {
    return repeatsValues
        ? List.of("", "1", "1,", "2,").get(random.nextInt(4))
        : steps.size() + terminator;
  }

  private void runOperation(SimulatedTransaction transaction) {
    List<Verb> verbs = workload.listVerbs();
    Verb verb = verbs.get(random.nextInt(verbs.size()));
    if (verb.namesSavepoint()) {
      runSavepointCommand(transaction, verb);
      return;
    }
    String key = KEYS.get(random.nextInt(keyCount));
    String second =
        switch (verb) {
          case PUT, PUTIF -> chooseValue("");
          case APPEND -> chooseValue(",");
          case SCAN, DELETERANGE -> random.nextBoolean() ? "c" : "z";
          default -> "";
        };
    Request request = new Request(verb, key, second);
    if (verb == Verb.SCAN
        && (workload == Workload.SCAN_OPTIONS || workload == Workload.ALL_OPERATIONS)) {
      request = request.withScanOptions(new ScanOptions(random.nextBoolean(), random.nextInt(3)));
    }
    Reply reply = verb.isRead() ? readState(chooseState(transaction), request) : Reply.OK;
    if (verb == Verb.PUTIF) {
      String value = chooseState(transaction).get(key);
      boolean isMatch = value != null && random.nextInt(4) > 0;
      request = request.withExpectedValue(isMatch ? value : "other");
      reply = isMatch ? Reply.MATCHED : Reply.MISMATCHED;
    }
    transaction.operations.add(new Step(transaction.session, request, reply, 0));
    addStatement(transaction.session, request, reply, 0);
  }

  /** Rolls back to a random savepoint, or sets one. Rarely, the undone writes are committed. */
  private void runSavepointCommand(SimulatedTransaction transaction, Verb verb) {
    List<Step> operations = transaction.operations;
    int[] savepointIndexes =
        IntStream.range(0, operations.size())
            .filter(index -> operations.get(index).hasVerb(Verb.SAVEPOINT))
            .toArray();
    Request request = new Request(Verb.SAVEPOINT, "s" + steps.size(), "");
    if (verb == Verb.ROLLBACKTO && savepointIndexes.length > 0) {
      int index = savepointIndexes[random.nextInt(savepointIndexes.length)];
      request = new Request(verb, operations.get(index).request().first(), "");
      List<Step> undone = operations.subList(index + 1, operations.size());
      if (random.nextDouble() < stalenessRate / 3) {
        states.add(applyWrites(states.get(states.size() - 1), undone));
      }
      undone.clear();
    } else {
      operations.add(new Step(transaction.session, request, Reply.OK, 0));
    }
    addStatement(transaction.session, request, Reply.OK, 0);
  }

  private Map<String, String> chooseState(SimulatedTransaction transaction) {
    Map<String, String> state =
        states.get(random.nextDouble() < stalenessRate ? states.size() - 1 : transaction.snapshot);
    if (random.nextDouble() < stalenessRate / 6) {
      state = applyWrites(state, transactions.get(random.nextInt(transactions.size())).operations);
    }
    return random.nextInt(200) == 0 ? state : applyWrites(state, transaction.operations);
  }

  private static Reply readState(Map<String, String> state, Request request) {
    if (request.verb() != Verb.SCAN) {
      String value = state.get(request.first());
      return value == null ? Reply.NIL : new Reply.Value(value);
    }
    List<String> rows = new ArrayList<>();
    ScanOptions options = request.getScanOptions();
    state.keySet().stream()
        .filter(request::coversKey)
        .sorted(options.isReverse() ? Comparator.reverseOrder() : Comparator.naturalOrder())
        .limit(options.hasLimit() ? options.limit() : Long.MAX_VALUE)
        .forEach(key -> rows.addAll(List.of(key, state.get(key))));
    return new Reply.Rows(rows);
  }

  private void endTransaction(SimulatedTransaction transaction) {
    int choice = random.nextInt(12);
    if (choice == 0) {
      addStatement(transaction.session, Request.ROLLBACK, Reply.OK, 0);
    } else if (choice == 1) {
      addStatement(transaction.session, Request.COMMIT, new Reply.Failure("ABORTED conflict"), 0);
    } else if (choice <= 3) {
      transaction.outcome = Outcome.UNKNOWN;
      addStatement(transaction.session, Request.COMMIT, new Reply.Failure("UNKNOWN timeout"), 0);
      if (choice == 2) {
        lateCommits.add(transaction);
      }
    } else {
      transaction.outcome = Outcome.COMMITTED;
      installWrites(transaction);
      addStatement(
          transaction.session, Request.COMMIT, Reply.OK, choice == 4 ? random.nextInt(4) : 0);
    }
    transaction.end = steps.size() - 1 + steps.get(steps.size() - 1).delay();
  }

  /** Rarely applies the writes to the snapshot's values, which discards concurrent appends. */
  private void installWrites(SimulatedTransaction transaction) {
    boolean overwrites = random.nextDouble() < stalenessRate / 3;
    Map<String, String> base = states.get(overwrites ? transaction.snapshot : states.size() - 1);
    states.add(applyWrites(base, transaction.operations));
  }

  private void addStatement(int session, Request request, Reply reply, int delay) {
    boolean yields = random.nextInt(10) == 0;
    if (yields) {
      steps.add(new Step(session, request, new Reply.Status("YIELD point"), 0));
    }
    steps.add(new Step(session, yields ? Request.RESUME : request, reply, delay));
  }
}
