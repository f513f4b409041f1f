package isofarm.execution.doctor;

import static isofarm.execution.doctor.ScriptClient.createGet;
import static isofarm.execution.doctor.ScriptClient.createPut;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import isofarm.shim.Feature;
import isofarm.target.Instance;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** The rule for each optional feature, and what the feature gains. */
final class FeatureRules {
  private static final int MAX_YIELD_COUNT = 1000;

  /** A stale WAITS entry lasts microseconds, so one try would rarely see it. */
  private static final int MAX_WAIT_ROUNDS = 50;

  private static final Duration WAIT_ROUNDS_TIME_LIMIT = Duration.ofSeconds(2);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(1);

  private FeatureRules() {}

  static String describeGain(Feature feature) {
    return switch (feature) {
      case APPEND ->
          "list workloads, whose reads reveal the whole version order, so that more anomalies can be proved";
      case DELETE -> "bugs in tombstones and in re-inserting keys";
      case SCAN -> "phantoms and other predicate anomalies";
      case REVERSE_SCAN -> "bugs in backward iterators and in the locks that they take";
      case SCAN_LIMIT -> "bugs in scans that end early, and in the range that they protect";
      case DELETE_RANGE -> "bugs in range tombstones and in their conflicts";
      case SAVEPOINT -> "bugs in partial rollbacks";
      case CONDITIONAL_PUT -> "bugs in compare-and-set";
      case BATCH -> "several times as many statements per second, if statements take microseconds";
      case LOCK -> "bugs in locking reads";
      case READ_ONLY -> "bugs in the optimizations for declared read-only transactions";
      case WAITS ->
          "exact, repeatable schedules and no timeout per blocked statement; it matters only if statements can block";
      case RESET ->
          "faster shrinking of bugs that depend on the bytes of a key; other trials reuse a process under a new key prefix";
      case MAINTAIN ->
          "bugs that need garbage collection, a flush or a compaction at a particular moment";
      case YIELD ->
          "races inside one statement, such as between validation and installation in COMMIT";
    };
  }

  static Rule getRule(Feature feature) {
    return switch (feature) {
      case APPEND ->
          new Rule("APPEND concatenates, and absent counts as empty", FeatureRules::checkAppend);
      case DELETE -> new Rule("DELETE removes the key", FeatureRules::checkDelete);
      case SCAN ->
          new Rule("SCAN returns start <= key < end in ascending order", FeatureRules::checkScan);
      case BATCH ->
          new Rule(
              "BATCH executes in order, and ends at a lock wait or a wake-up",
              BatchRule::checkBatches);
      case REVERSE_SCAN ->
          new Rule(
              "SCAN REVERSE returns start <= key < end in descending order",
              OperationRules::checkReverseScan);
      case SCAN_LIMIT ->
          new Rule("SCAN LIMIT returns the first rows", OperationRules::checkScanLimit);
      case DELETE_RANGE ->
          new Rule("DELETERANGE removes start <= key < end", OperationRules::checkRangeDelete);
      case SAVEPOINT ->
          new Rule(
              "ROLLBACKTO undoes the later writes and keeps its savepoint",
              OperationRules::checkSavepoints);
      case CONDITIONAL_PUT ->
          new Rule(
              "PUTIF writes only if the key has the expected value",
              OperationRules::checkConditionalPut);
      case LOCK -> new Rule("GETFORUPDATE reads as GET does", FeatureRules::checkLockingRead);
      case WAITS ->
          new Rule(
              "WAITS lists a blocked statement until just before it is unblocked",
              FeatureRules::checkWaits);
      case READ_ONLY ->
          new Rule(
              "BEGIN level read-only opens a transaction that reads", FeatureRules::checkReadOnly);
      case RESET -> new Rule("RESET removes all keys", FeatureRules::checkReset);
      case MAINTAIN ->
          new Rule("MAINTAIN runs each task and keeps the data", FeatureRules::checkMaintenance);
      case YIELD -> new Rule("RESUME completes a paused statement", FeatureRules::checkYields);
    };
  }

  private static void checkAppend(ScriptClient client) throws RuleViolation, InterruptedException {
    String key = client.createKey("k");
    client.commitWrites(new Request(Verb.APPEND, key, "1,"));
    client.commitWritesAfterRead(
        createGet(key),
        new Reply.Value("1,"),
        new Request(Verb.APPEND, key, "2,"),
        new Request(Verb.APPEND, key, "3,"));
    client.expectRead(createGet(key), new Reply.Value("1,2,3,"));
    client.expectOwnRead(
        List.of(new Request(Verb.APPEND, key, "4,")), createGet(key), new Reply.Value("1,2,3,4,"));
  }

  private static void checkDelete(ScriptClient client) throws RuleViolation, InterruptedException {
    String key = client.createKey("k");
    client.commitWrites(createPut(key, "1"));
    client.expectOwnRead(List.of(new Request(Verb.DELETE, key, "")), createGet(key), Reply.NIL);
    client.commitWritesAfterRead(
        createGet(key),
        new Reply.Value("1"),
        new Request(Verb.DELETE, key, ""),
        new Request(Verb.DELETE, client.createKey("absent"), ""));
    client.expectRead(createGet(key), Reply.NIL);
  }

  private static void checkScan(ScriptClient client) throws RuleViolation, InterruptedException {
    // Bytewise order differs here from numeric and from case-insensitive order.
    List<String> keys = Stream.of("1", "10", "9", "B", "a", "b").map(client::createKey).toList();
    client.commitWrites(
        Stream.of(4, 2, 0, 5, 1, 3)
            .map(index -> createPut(keys.get(index), "v" + index))
            .toArray(Request[]::new));
    client.expectRead(
        new Request(Verb.SCAN, keys.get(1), keys.get(5)),
        new Reply.Rows(
            List.of(keys.get(1), "v1", keys.get(2), "v2", keys.get(3), "v3", keys.get(4), "v4")));
    client.expectRead(
        new Request(Verb.SCAN, client.createKey("x"), client.createKey("y")),
        new Reply.Rows(List.of()));
    String newKey = client.createKey("aa");
    Request scan = new Request(Verb.SCAN, keys.get(4), keys.get(5));
    client.expectOwnRead(
        List.of(createPut(newKey, "1"), createPut(keys.get(4), "2")),
        scan,
        new Reply.Rows(List.of(keys.get(4), "2", newKey, "1")));
    if (client.getInstance().getInfo().features().contains(Feature.DELETE)) {
      client.expectOwnRead(
          List.of(new Request(Verb.DELETE, keys.get(4), "")), scan, new Reply.Rows(List.of()));
    }
  }

  private static void checkLockingRead(ScriptClient client)
      throws RuleViolation, InterruptedException {
    client.commitWrites(createPut(client.createKey("k"), "1"));
    client.expectRead(
        new Request(Verb.GETFORUPDATE, client.createKey("k"), ""), new Reply.Value("1"));
    client.expectRead(new Request(Verb.GETFORUPDATE, client.createKey("absent"), ""), Reply.NIL);
    client.expectOwnRead(
        List.of(createPut(client.createKey("k"), "2")),
        new Request(Verb.GETFORUPDATE, client.createKey("k"), ""),
        new Reply.Value("2"));
  }

  private static void checkReadOnly(ScriptClient client)
      throws RuleViolation, InterruptedException {
    String key = client.createKey("k");
    client.commitWrites(createPut(key, "1"));
    int session = client.openSession();
    client.expectReply(
        session,
        TransactionMode.fromRequest(client.createBegin()).withReadOnly(true).toRequest(),
        Reply.OK);
    client.expectReply(session, createGet(key), new Reply.Value("1"));
    // The declaration must end with its transaction.
    for (Request request :
        List.of(Request.COMMIT, client.createBegin(), createPut(key, "2"), Request.COMMIT)) {
      client.expectReply(session, request, Reply.OK);
    }
  }

  private static void checkWaits(ScriptClient client) throws RuleViolation, InterruptedException {
    long deadlineNanos =
        client.getInstance().getClock().getNanos() + WAIT_ROUNDS_TIME_LIMIT.toNanos();
    for (int round = 0;
        round < MAX_WAIT_ROUNDS && client.getInstance().getClock().getNanos() - deadlineNanos < 0;
        round++) {
      Request firstWrite = createPut(client.createKey("k"), "1");
      Request secondWrite = createPut(client.createKey("k"), "2");
      int holder = client.beginTransaction();
      client.expectReply(holder, firstWrite, Reply.OK);
      int waiter = client.openSession();
      // A database with one writer at a time blocks in BEGIN already.
      Request blocked = client.createBegin();
      if (!isBlocked(client, waiter, blocked)) {
        blocked = secondWrite;
        if (!isBlocked(client, waiter, blocked)) {
          return;
        }
      }
      client.expectReply(holder, Request.ROLLBACK, Reply.OK);
      if (client.getInstance().getDriver().probeWaits().isWaiting(waiter)) {
        throw new RuleViolation(
            "WAITS still listed the waiter after the holder's ROLLBACK had returned", false);
      }
      client.awaitReply(waiter, blocked);
      client.finishCheck();
    }
  }

  /** Sends {@code request} and returns whether WAITS lists it before it replies. */
  private static boolean isBlocked(ScriptClient client, int session, Request request)
      throws RuleViolation, InterruptedException {
    Instance instance = client.getInstance();
    instance.getDriver().sendRequest(session, request);
    long deadlineNanos =
        client.getInstance().getClock().getNanos()
            + instance.getDriver().getStatementTimeout().toNanos();
    while (client.getInstance().getClock().getNanos() - deadlineNanos < 0) {
      if (client.pollReply(session, PROBE_INTERVAL) != null) {
        return false;
      } else if (instance.getDriver().probeWaits().isWaiting(session)) {
        return true;
      }
    }
    throw new RuleViolation(
        request.verb() + " neither replied nor was listed by WAITS under its SESSION identifier",
        false);
  }

  private static void checkReset(ScriptClient client) throws RuleViolation, InterruptedException {
    String key = client.createKey("k");
    client.commitWrites(createPut(key, "1"));
    if (!client.getInstance().resetData()) {
      throw new RuleViolation("RESET did not return +OK", true);
    }
    client.expectRead(createGet(key), Reply.NIL);
  }

  private static void checkMaintenance(ScriptClient client)
      throws RuleViolation, InterruptedException {
    client.commitWrites(createPut(client.createKey("k"), "1"));
    int session = client.openSession();
    for (String task : client.getInstance().getInfo().tasks()) {
      client.expectReply(session, new Request(Verb.MAINTAIN, task, ""), Reply.OK);
    }
    client.expectRead(createGet(client.createKey("k")), new Reply.Value("1"));
  }

  private static void checkYields(ScriptClient client) throws RuleViolation, InterruptedException {
    int session = client.openSession();
    client.expectReply(session, Request.YIELDS_ON, Reply.OK);
    for (Request request :
        List.of(client.createBegin(), createPut(client.createKey("k"), "1"), Request.COMMIT)) {
      Reply reply = client.callStatement(session, request);
      for (int count = 0; Reply.isYield(reply) && count < MAX_YIELD_COUNT; count++) {
        reply = client.callStatement(session, Request.RESUME);
      }
      if (!reply.equals(Reply.OK)) {
        throw ScriptClient.createViolation(request, "+OK after its last RESUME", reply);
      }
    }
    client.expectRead(createGet(client.createKey("k")), new Reply.Value("1"));
  }
}
