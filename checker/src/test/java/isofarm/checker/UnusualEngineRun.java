package isofarm.checker;

import isofarm.config.ConsistencyModel;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.ScanOptions;
import isofarm.history.step.Step;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A random run on a correct engine with legal but unusual behavior. On all engines an absent key is
 * not written by a delete, outcomes may be unknown, and audits with a quiet period interrupt the
 * run.
 */
final class UnusualEngineRun {
  enum Engine {
    /** Snapshots lag, and some transactions run at read committed. */
    LAGGING_SNAPSHOTS(ConsistencyModel.SNAPSHOT_ISOLATION),
    /** Each statement has a lagging snapshot, and appends are applied at commit. */
    APPENDS_AT_COMMIT(ConsistencyModel.MONOTONIC_ATOMIC_VIEW),
    /** A session draws its next timestamp when a transaction ends. */
    TIMESTAMP_ORDERING(ConsistencyModel.STRONG_SESSION_SERIALIZABLE);

    final ConsistencyModel model;

    Engine(ConsistencyModel model) {
      this.model = model;
    }
  }

  private static final List<String> KEYS =
      List.of("deleted1", "deleted2", "list", "mixed", "register");
  private static final int SESSION_COUNT = 4;

  private static final class Session {
    final List<Request> writes = new ArrayList<>();

    /** For each savepoint, whose name is its index, the number of writes before it. */
    final List<Integer> savepointWriteCounts = new ArrayList<>();

    boolean isOpen;
    boolean isWeaker;
    int timestamp;
  }

  final List<Step> steps = new ArrayList<>();
  private final Engine engine;
  private final SplittableRandom random;
  private final boolean countsRows;
  private final Map<String, NavigableMap<Integer, Optional<String>>> versionsByKey =
      new HashMap<>();
  private final Map<String, Integer> readTimestampsByKey = new HashMap<>();
  private final Map<Integer, Session> sessions = new HashMap<>();
  private int clock;
  private int visibleTimestamp;

  UnusualEngineRun(long seed, Engine engine) {
    this(seed, engine, false);
  }

  /** {@code hasAllOperations} adds scan options, range deletes, savepoints and conditional puts. */
  UnusualEngineRun(long seed, Engine engine, boolean hasAllOperations) {
    this.engine = engine;
    random = new SplittableRandom(seed);
    countsRows = random.nextBoolean();
    int stepCount = 16 << random.nextInt(5);
    while (steps.size() < stepCount) {
      int number = 1 + random.nextInt(SESSION_COUNT);
      if (random.nextInt(60) == 0) {
        runAudit();
      } else if (hasAllOperations && random.nextInt(3) == 0) {
        runFurtherOperation(number);
      } else if (random.nextInt(3) > 0) {
        runOperation(number, chooseOperation());
      } else {
        commitTransaction(number);
      }
    }
    runAudit();
  }

  private void runAudit() {
    IntStream.rangeClosed(1, SESSION_COUNT).forEach(this::commitTransaction);
    String markerKey = "~audit" + steps.size();
    runOperation(1, new Request(Verb.PUT, markerKey, "1"));
    commitTransaction(1);
    steps.add(new Step(0, new Action.Quiesce(2000), Reply.OK, 0));
    visibleTimestamp = clock;
    sessions.clear();
    Stream.concat(Stream.of(markerKey), KEYS.stream())
        .forEach(key -> runOperation(1, new Request(Verb.GET, key, "")));
    commitTransaction(1);
  }

  private Request chooseOperation() {
    String key = KEYS.get(random.nextInt(KEYS.size()));
    if (random.nextBoolean()) {
      return random.nextInt(4) == 0
          ? new Request(Verb.SCAN, key, "z")
          : new Request(Verb.GET, key, "");
    } else if (key.equals("list") || (key.equals("mixed") && random.nextBoolean())) {
      return new Request(Verb.APPEND, key, steps.size() + ",");
    }
    return !key.equals("register") && random.nextBoolean()
        ? new Request(Verb.DELETE, key, "")
        : new Request(Verb.PUT, key, Integer.toString(steps.size()));
  }

  private int drawSnapshot() {
    return Math.max(visibleTimestamp, clock - random.nextInt(3));
  }

  private Session openTransaction(int number) {
    Session session = sessions.computeIfAbsent(number, unused -> new Session());
    if (!session.isOpen) {
      session.isOpen = true;
      session.isWeaker = engine == Engine.LAGGING_SNAPSHOTS && random.nextInt(5) == 0;
      if (engine != Engine.TIMESTAMP_ORDERING) {
        session.timestamp = drawSnapshot();
      } else if (session.timestamp == 0) {
        session.timestamp = ++clock;
      }
      TransactionMode mode =
          session.isWeaker
              ? new TransactionMode("read-committed", false, ConsistencyModel.READ_COMMITTED)
              : new TransactionMode("serializable", false, null);
      steps.add(new Step(number, mode.toRequest(), Reply.OK, 0));
    } else if (session.isWeaker || engine == Engine.APPENDS_AT_COMMIT) {
      session.timestamp = Math.max(session.timestamp, drawSnapshot());
    }
    return session;
  }

  private void runOperation(int number, Request request) {
    Session session = openTransaction(number);
    Reply reply = Reply.OK;
    if (request.verb() == Verb.SCAN) {
      List<String> rows = new ArrayList<>();
      KEYS.stream()
          .filter(request::coversKey)
          .forEach(
              key ->
                  readKey(session, key, session.timestamp)
                      .ifPresent(value -> rows.addAll(List.of(key, value))));
      reply = new Reply.Rows(rows);
    } else if (request.verb() == Verb.GET) {
      reply =
          readKey(session, request.first(), session.timestamp)
              .<Reply>map(Reply.Value::new)
              .orElse(Reply.NIL);
    } else if (request.verb() == Verb.DELETE
        && readKey(session, request.first(), session.timestamp).isEmpty()) {
      reply = countsRows ? Reply.UNCHANGED : Reply.OK;
    } else {
      session.writes.add(request);
      reply = countsRows && request.verb() == Verb.DELETE ? Reply.ROW_DELETED : Reply.OK;
    }
    steps.add(new Step(number, request, reply, 0));
  }

  /**
   * A range delete writes only the rows that it sees, and a mismatch leaves no trace of its read.
   */
  private void runFurtherOperation(int number) {
    Session session = openTransaction(number);
    String key = KEYS.get(random.nextInt(KEYS.size()));
    Request request;
    Reply reply = Reply.OK;
    switch (random.nextInt(6)) {
      case 0 -> {
        request =
            new Request(Verb.SCAN, key, "z")
                .withScanOptions(new ScanOptions(random.nextBoolean(), 1 + random.nextInt(2)));
        reply = scanWithLimit(session, request);
      }
      case 1 -> {
        request = new Request(Verb.DELETERANGE, "deleted", random.nextInt(4) == 0 ? "z" : "e");
        KEYS.stream()
            .filter(request::coversKey)
            .filter(each -> readKey(session, each, session.timestamp).isPresent())
            .toList()
            .forEach(each -> session.writes.add(new Request(Verb.DELETE, each, "")));
      }
      case 2 -> {
        String expectedValue =
            random.nextInt(4) == 0
                ? "other"
                : readKey(session, key, session.timestamp).orElse("other");
        request = Request.createConditionalPut(key, expectedValue, Integer.toString(steps.size()));
        reply = expectedValue.equals("other") ? Reply.MISMATCHED : Reply.MATCHED;
        if (reply.equals(Reply.MATCHED)) {
          session.writes.add(new Request(Verb.PUT, key, request.second()));
        }
      }
      default -> request = runSavepointCommand(session);
    }
    steps.add(new Step(number, request, reply, 0));
  }

  /** Reads no key after the last row. */
  private Reply scanWithLimit(Session session, Request scan) {
    List<String> keys = new ArrayList<>(KEYS.stream().filter(scan::coversKey).toList());
    if (scan.getScanOptions().isReverse()) {
      Collections.reverse(keys);
    }
    List<String> rows = new ArrayList<>();
    for (String key : keys) {
      if (rows.size() < 2 * scan.getScanOptions().limit()) {
        readKey(session, key, session.timestamp)
            .ifPresent(value -> rows.addAll(List.of(key, value)));
      }
    }
    return new Reply.Rows(rows);
  }

  private Request runSavepointCommand(Session session) {
    List<Integer> counts = session.savepointWriteCounts;
    int index = random.nextInt(counts.size() + 1);
    if (index == counts.size()) {
      counts.add(session.writes.size());
      return new Request(Verb.SAVEPOINT, "s" + index, "");
    }
    session.writes.subList(counts.get(index), session.writes.size()).clear();
    counts.subList(index + 1, counts.size()).clear();
    return new Request(Verb.ROLLBACKTO, "s" + index, "");
  }

  private NavigableMap<Integer, Optional<String>> getVersions(String key) {
    return versionsByKey.computeIfAbsent(key, unused -> new TreeMap<>(Map.of(0, Optional.empty())));
  }

  private Optional<String> readKey(Session session, String key, int timestamp) {
    Optional<String> value = getVersions(key).floorEntry(timestamp).getValue();
    boolean isExternal = true;
    for (Request write : session.writes) {
      if (write.first().equals(key)) {
        isExternal &= write.verb() == Verb.APPEND;
        String prefix = write.verb() == Verb.APPEND ? value.orElse("") : "";
        value =
            write.verb() == Verb.DELETE ? Optional.empty() : Optional.of(prefix + write.second());
      }
    }
    if (isExternal) {
      readTimestampsByKey.merge(key, timestamp, Math::max);
    }
    return value;
  }

  private boolean hasConflict(Session session, String key) {
    return switch (engine) {
      case LAGGING_SNAPSHOTS -> !session.isWeaker && getVersions(key).lastKey() > session.timestamp;
      case APPENDS_AT_COMMIT -> false;
      case TIMESTAMP_ORDERING -> readTimestampsByKey.getOrDefault(key, 0) > session.timestamp;
    };
  }

  private void commitTransaction(int number) {
    Session session = sessions.get(number);
    if (session == null || !session.isOpen) {
      return;
    }
    Set<String> keys = new TreeSet<>(session.writes.stream().map(Request::first).toList());
    if (engine == Engine.LAGGING_SNAPSHOTS && !session.isWeaker) {
      keys.removeIf(
          key ->
              getVersions(key).floorEntry(session.timestamp).getValue().isEmpty()
                  && readKey(session, key, session.timestamp).isEmpty());
    }
    boolean isCommitted = keys.stream().noneMatch(key -> hasConflict(session, key));
    if (isCommitted) {
      int timestamp = engine == Engine.TIMESTAMP_ORDERING ? session.timestamp : ++clock;
      keys.forEach(key -> getVersions(key).put(timestamp, readKey(session, key, timestamp)));
    }
    Reply reply = isCommitted ? Reply.OK : new Reply.Failure("ABORTED conflict");
    steps.add(
        new Step(
            number,
            Request.COMMIT,
            random.nextInt(10) == 0 ? new Reply.Failure("UNKNOWN timeout") : reply,
            0));
    session.isOpen = false;
    session.writes.clear();
    session.savepointWriteCounts.clear();
    session.timestamp = engine == Engine.TIMESTAMP_ORDERING ? ++clock : 0;
  }
}
