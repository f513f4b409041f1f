package isofarm.checker;

import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A random run on a correct multi-version database that uses the freedoms of SQL databases: a
 * delete of an absent key does nothing, a snapshot starts late, an unknown commit takes effect late
 * or never, and values may repeat.
 */
final class CorrectDatabaseRun {
  private static final List<Verb> VERBS =
      List.of(Verb.GET, Verb.GET, Verb.GETFORUPDATE, Verb.SCAN, Verb.PUT, Verb.PUT, Verb.DELETE);
  private static final Reply ABORTED = new Reply.Failure("ABORTED conflict");

  /** A null value is absent. The timestamp distinguishes versions with equal values. */
  private record Version(@Nullable String value, int timestamp) {}

  private static final Version ABSENT = new Version(null, 0);

  private static final class OpenTransaction {
    final Map<String, Version> writes = new HashMap<>();
    final Set<String> readKeys = new HashSet<>();
    IsolationLevel level;
    @Nullable Map<String, Version> snapshot;
  }

  final List<Step> steps = new ArrayList<>();

  private final SplittableRandom random;
  private final IsolationLevel level;
  private final List<String> keys = new ArrayList<>();
  private final boolean mixesLevels;
  private final int valueCount;
  private final int deletePercentage;
  private final Map<String, Version> committed = new TreeMap<>();
  private final Map<String, OpenTransaction> lockHolders = new HashMap<>();
  private final Map<Integer, OpenTransaction> transactionOfSession = new HashMap<>();
  private final List<OpenTransaction> lateCommits = new ArrayList<>();

  CorrectDatabaseRun(long seed, IsolationLevel level) {
    this.level = level;
    mixesLevels = seed % 3 == 2;
    random = new SplittableRandom(seed);
    valueCount = random.nextInt(4) == 0 ? 20 : Integer.MAX_VALUE;
    deletePercentage = List.of(0, 10, 100).get(random.nextInt(3));
    for (int index = 1 + random.nextInt(8); index > 0; index--) {
      keys.add(List.of("list", "mixed", "register", "register").get(random.nextInt(4)) + index);
    }
    keys.sort(null);
    int sessionCount = 2 + random.nextInt(7);
    // A few runs are longer than the window of the transitive closure.
    int stepCount = seed % 100 == 99 ? 8192 : 8 << random.nextInt(7);
    while (steps.size() < stepCount) {
      if (!lateCommits.isEmpty() && random.nextInt(10) == 0) {
        commitTransaction(lateCommits.remove(0));
      }
      runStep(random.nextInt(sessionCount));
    }
  }

  private void runStep(int session) {
    OpenTransaction transaction = transactionOfSession.get(session);
    Request request;
    Reply reply = Reply.OK;
    if (transaction == null) {
      transaction = new OpenTransaction();
      transaction.snapshot = random.nextBoolean() ? new HashMap<>(committed) : null;
      transactionOfSession.put(session, transaction);
      IsolationLevel weaker =
          random.nextBoolean() ? IsolationLevel.READ_COMMITTED : IsolationLevel.SNAPSHOT_ISOLATION;
      boolean isWeaker = mixesLevels && weaker.compareTo(level) < 0 && random.nextInt(4) == 0;
      transaction.level = isWeaker ? weaker : level;
      ConsistencyModel ownModel = isWeaker ? ConsistencyModel.parseName(weaker.toString()) : null;
      request = new TransactionMode(transaction.level.toString(), false, ownModel).toRequest();
    } else if (random.nextInt(4) > 0) {
      request = chooseOperation();
      reply = runOperation(transaction, request);
      if (reply.equals(ABORTED)) {
        releaseLocks(transaction);
        transactionOfSession.remove(session);
      }
    } else {
      request = Request.COMMIT;
      reply = endTransaction(transaction);
      transactionOfSession.remove(session);
    }
    steps.add(new Step(session, request, reply, 0));
  }

  private Request chooseOperation() {
    String key = keys.get(random.nextInt(keys.size()));
    Verb verb = VERBS.get(random.nextInt(VERBS.size()));
    String value = Integer.toString(steps.size() % valueCount);
    if (verb.isRead()) {
      return new Request(verb, key, verb == Verb.SCAN ? "register" + random.nextInt(10) : "");
    } else if (key.startsWith("list")) {
      return new Request(Verb.APPEND, key, value + ",");
    }
    if (valueCount != Integer.MAX_VALUE && value.equals("0")) {
      value = "";
    }
    if (key.startsWith("mixed") && random.nextBoolean()) {
      return new Request(Verb.APPEND, key, random.nextBoolean() ? value : value + ",");
    }
    boolean deletes = verb == Verb.DELETE && random.nextInt(100) < deletePercentage;
    return deletes ? new Request(verb, key, "") : new Request(Verb.PUT, key, value);
  }

  private Reply runOperation(OpenTransaction transaction, Request request) {
    if (transaction.snapshot == null || transaction.level == IsolationLevel.READ_COMMITTED) {
      transaction.snapshot = new HashMap<>(committed);
    }
    if (request.verb() == Verb.SCAN) {
      List<String> rows = new ArrayList<>();
      for (String key : keys) {
        String value = request.coversKey(key) ? readValue(transaction, key) : null;
        if (value != null) {
          rows.addAll(List.of(key, value));
        }
      }
      return new Reply.Rows(rows);
    }
    String key = request.first();
    String value = readValue(transaction, key);
    boolean locksRow =
        request.verb() != Verb.GET
            && (value != null || request.verb() == Verb.PUT || request.verb() == Verb.APPEND);
    if (locksRow
        && (isChanged(transaction, key)
            || !lockHolders.computeIfAbsent(key, unused -> transaction).equals(transaction))) {
      return ABORTED;
    } else if (request.verb().isRead()) {
      return value == null ? Reply.NIL : new Reply.Value(value);
    } else if (locksRow) {
      String prefix = request.verb() == Verb.APPEND && value != null ? value : "";
      String written = request.verb() == Verb.DELETE ? null : prefix + request.second();
      transaction.writes.put(key, new Version(written, steps.size()));
    }
    return Reply.OK;
  }

  private @Nullable String readValue(OpenTransaction transaction, String key) {
    transaction.readKeys.add(key);
    return transaction.writes.getOrDefault(key, getSnapshotVersion(transaction, key)).value();
  }

  private static Version getSnapshotVersion(OpenTransaction transaction, String key) {
    return Objects.requireNonNull(transaction.snapshot).getOrDefault(key, ABSENT);
  }

  private boolean isChanged(OpenTransaction transaction, String key) {
    return !getSnapshotVersion(transaction, key).equals(committed.getOrDefault(key, ABSENT));
  }

  private Reply endTransaction(OpenTransaction transaction) {
    int choice = random.nextInt(10);
    if (choice > 1) {
      return commitTransaction(transaction) ? Reply.OK : ABORTED;
    } else if (choice == 1) {
      lateCommits.add(transaction);
    } else {
      releaseLocks(transaction);
    }
    return new Reply.Failure("UNKNOWN timeout");
  }

  private boolean commitTransaction(OpenTransaction transaction) {
    releaseLocks(transaction);
    if (transaction.level == IsolationLevel.SERIALIZABLE
        && transaction.readKeys.stream().anyMatch(key -> isChanged(transaction, key))) {
      return false;
    }
    transaction.writes.forEach(
        (key, version) -> {
          // An insert and a delete of one row leave no trace.
          if (version.value() != null || committed.getOrDefault(key, ABSENT).value() != null) {
            committed.put(key, version);
          }
        });
    return true;
  }

  private void releaseLocks(OpenTransaction transaction) {
    lockHolders.values().removeIf(transaction::equals);
  }
}
