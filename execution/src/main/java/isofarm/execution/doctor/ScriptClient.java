package isofarm.execution.doctor;

import isofarm.config.IsolationLevel;
import isofarm.config.Limit;
import isofarm.execution.ReturnedDataMask;
import isofarm.execution.TransactionSize;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.target.Instance;
import isofarm.target.TargetFailureException;
import isofarm.target.routing.RoutingDriver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs the statements of checks on one instance. Each check gets its own sessions and keys. */
final class ScriptClient {
  private static final int MAX_QUOTED_LENGTH = 60;
  private static final int MAX_ERROR_LENGTH = 2_000;

  private final Instance instance;
  private final IsolationLevel isolation;
  private final ReturnedDataMask dataMask;
  private final Map<Integer, Reply> replies = new HashMap<>();
  private final Set<Integer> openSessions = new TreeSet<>();
  private final List<String> transcript = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();
  private final Map<Integer, Integer> latestStepIndexesBySession = new HashMap<>();
  private final Map<Integer, TransactionSize> sizesBySession = new HashMap<>();
  private boolean hasExceededLimit;
  private boolean hasUncommittedWrite;

  /** The verb of the latest statement, which RESUME continues. */
  private Verb statementVerb = Verb.BEGIN;

  private int writeCommitCount;
  private long commitNanos;
  private SnapshotLag.@Nullable StaleRead staleRead;

  /** What each read of {@link #commitWritesAfterRead} returned. */
  private final Map<Request, Reply> earlierReads = new HashMap<>();

  private Duration commitDelay = Duration.ZERO;
  private int sessionCount;
  private int checkCount;
  private int node = 1;

  ScriptClient(Instance instance, IsolationLevel isolation) {
    this.instance = instance;
    this.isolation = isolation;
    dataMask = new ReturnedDataMask(instance.getReplyMask(), () -> steps);
  }

  Instance getInstance() {
    return instance;
  }

  /** Closes the sessions of the current check and moves on to unused keys. */
  void finishCheck() throws InterruptedException {
    closeSessions();
    checkCount++;
    writeCommitCount = 0;
    staleRead = null;
    earlierReads.clear();
    node = 1;
  }

  void closeSessions() throws InterruptedException {
    for (int session : List.copyOf(openSessions)) {
      closeSession(session);
    }
    hasUncommittedWrite = false;
  }

  /** Returns whether the current check may have committed a write. */
  boolean hasCommitted() {
    return writeCommitCount > 0;
  }

  /** Returns the time since the latest commit of a write. */
  Duration measureCommitAge() {
    return Duration.ofNanos(instance.getClock().getNanos() - commitNanos);
  }

  /** Returns the failed read, if it returned a state that precedes the check's latest commit. */
  SnapshotLag.@Nullable StaleRead getStaleRead() {
    return staleRead;
  }

  /** Notes that {@code request} got {@code reply}, and returns the violation. */
  RuleViolation recordViolation(Request request, Reply expected, Reply reply) {
    if (reply.equals(Reply.NIL)
        || reply.equals(new Reply.Rows(List.of()))
        || reply.equals(earlierReads.get(request))) {
      staleRead = new SnapshotLag.StaleRead(request, expected);
    }
    return createViolation(request, describeReply(expected), reply);
  }

  /** Sets how long each later commit gets to become visible. */
  void setCommitDelay(Duration delay) {
    commitDelay = delay;
  }

  boolean allowsLag() {
    return !commitDelay.isZero();
  }

  String createKey(String name) {
    return "doctor" + checkCount + ":" + name;
  }

  int openSession() {
    openSessions.add(++sessionCount);
    return sessionCount;
  }

  /** Connects later sessions to {@code newNode}, until the check ends. */
  void selectNode(int newNode) {
    node = newNode;
  }

  void closeSession(int session) throws InterruptedException {
    openSessions.remove(session);
    steps.add(new Step(session, new Action.Disconnect(), Reply.OK, 0));
    instance.getDriver().closeSession(session);
  }

  Request createBegin() {
    return new Request(Verb.BEGIN, isolation.toString(), "");
  }

  /** Returns a new session with an open transaction. */
  int beginTransaction() throws RuleViolation, InterruptedException {
    int session = openSession();
    if (instance.getDriver() instanceof RoutingDriver routing) {
      routing.connectSession(session, node);
    }
    expectReply(session, createBegin(), Reply.OK);
    return session;
  }

  /** Runs {@code writes} in a transaction of their own. */
  void commitWrites(Request... writes) throws RuleViolation, InterruptedException {
    commitWrites(beginTransaction(), writes);
  }

  /**
   * Like {@link #commitWrites}, after {@code read}. That orders the transaction after the one whose
   * write it reads, even under a model without real-time order.
   */
  void commitWritesAfterRead(Request read, Reply expected, Request... writes)
      throws RuleViolation, InterruptedException {
    int session = beginTransaction();
    expectReply(session, read, expected);
    earlierReads.put(read, expected);
    commitWrites(session, writes);
  }

  private void commitWrites(int session, Request... writes)
      throws RuleViolation, InterruptedException {
    for (Request write : writes) {
      expectReply(session, write, Reply.OK);
    }
    expectReply(session, Request.COMMIT, Reply.OK);
  }

  /** Runs {@code read} in a transaction of its own. */
  void expectRead(Request read, Reply expected) throws RuleViolation, InterruptedException {
    int session = beginTransaction();
    expectReply(session, read, expected);
    expectReply(session, Request.COMMIT, Reply.OK);
  }

  /** Runs {@code writes} and then {@code read} in a transaction of their own, which rolls back. */
  void expectOwnRead(List<Request> writes, Request read, Reply expected)
      throws RuleViolation, InterruptedException {
    int session = beginTransaction();
    for (Request write : writes) {
      expectReply(session, write, Reply.OK);
    }
    Reply reply = callExpectedStatement(session, read, expected);
    if (!reply.equals(expected)) {
      throw createViolation(
          read,
          describeReply(expected) + " after the transaction's own " + writes.get(0).verb(),
          reply);
    }
    expectReply(session, Request.ROLLBACK, Reply.OK);
  }

  void expectReply(int session, Request request, Reply expected)
      throws RuleViolation, InterruptedException {
    Reply reply = callExpectedStatement(session, request, expected);
    if (!reply.equals(expected) && !(request.verb().isWrite() && Reply.isRowCount(reply))) {
      throw recordViolation(request, expected, reply);
    }
  }

  private Reply callExpectedStatement(int session, Request request, Reply expected)
      throws InterruptedException {
    if (request.verb() == Verb.BEGIN || request.verb() == Verb.ROLLBACK) {
      sizesBySession.remove(session);
    }
    TransactionSize size =
        sizesBySession.computeIfAbsent(session, unused -> new TransactionSize(0));
    if (request.verb().isOperation()) {
      size.addOperation(request);
    }
    Reply reply = callStatement(session, request);
    Map<Limit, Long> limits = instance.getLimits();
    int rowCount = expected instanceof Reply.Rows rows ? rows.keysAndValues().size() / 2 : 0;
    hasExceededLimit =
        reply instanceof Reply.Failure
            && (size.exceedsAnyLimit(limits)
                || rowCount > limits.getOrDefault(Limit.SCAN_ROWS, Long.MAX_VALUE));
    return reply;
  }

  /** Returns whether the latest expected statement exceeded {@code target.limits} and failed. */
  boolean hasExceededLimit() {
    return hasExceededLimit;
  }

  void expectError(int session, Request request) throws RuleViolation, InterruptedException {
    Reply reply = callStatement(session, request);
    if (!(reply instanceof Reply.Failure failure && failure.text().startsWith("ERR"))) {
      throw createViolation(request, "-ERR", reply);
    }
  }

  Reply callStatement(int session, Request request) throws InterruptedException {
    sendRequest(session, request);
    return awaitReply(session, request);
  }

  void sendRequest(int session, Request request) throws InterruptedException {
    latestStepIndexesBySession.put(session, steps.size());
    steps.add(new Step(session, request, Reply.CLOSED, 0));
    instance.getDriver().sendRequest(session, request);
  }

  /** Ends all sessions and removes all keys. */
  void resetData() throws InterruptedException {
    closeSessions();
    steps.add(new Step(0, new Action.Clear(), Reply.OK, 0));
    instance.resetData();
  }

  /** Returns the steps up to the first request after which the target gave no further reply. */
  List<Step> listStepsUntilCrash() {
    int count = steps.size();
    for (int index = steps.size() - 1; index >= 0; index--) {
      if (steps.get(index).reply().equals(Reply.CLOSED)) {
        count = index + 1;
      } else if (steps.get(index).isRequest()) {
        break;
      }
    }
    return List.copyOf(steps.subList(0, count));
  }

  Reply awaitReply(int session, Request request) throws InterruptedException {
    Reply reply = pollReply(session, instance.getDriver().getStatementTimeout());
    transcript.add(
        "session "
            + session
            + ": "
            + formatRequest(request)
            + " -> "
            + (reply == null ? "no reply" : describeReply(reply)));
    if (reply == null) {
      throw TargetFailureException.forTimeout(
          request.verb().name(), instance.getDriver().getStatementTimeout());
    }
    recordReply(request, reply);
    return reply;
  }

  /** Applies the commit delay if {@code reply} may acknowledge a commit of a write. */
  void recordReply(Request request, Reply reply) throws InterruptedException {
    statementVerb = request.equals(Request.RESUME) ? statementVerb : request.verb();
    hasUncommittedWrite =
        statementVerb.isWrite() || (hasUncommittedWrite && statementVerb != Verb.ROLLBACK);
    if (hasUncommittedWrite && statementVerb == Verb.COMMIT && reply.equals(Reply.OK)) {
      hasUncommittedWrite = false;
      writeCommitCount++;
      commitNanos = instance.getClock().getNanos();
      instance.getClock().sleepMillis(commitDelay.toMillis());
    }
  }

  @Nullable Reply pollReply(int session, Duration timeout) throws InterruptedException {
    boolean hasReply = true;
    while (hasReply && !replies.containsKey(session)) {
      hasReply = instance.getDriver().pollReplies(timeout.toNanos(), replies::put);
    }
    Reply reply = replies.remove(session);
    Integer index = reply == null ? null : latestStepIndexesBySession.remove(session);
    if (reply != null && index != null) {
      Request request = steps.get(index).request();
      steps.set(index, new Step(session, request, dataMask.maskReply(request, reply), 0));
    }
    return reply;
  }

  static RuleViolation createViolation(Request request, String expected, Reply actual) {
    boolean isTransient =
        actual instanceof Reply.Failure failure && !failure.text().startsWith("ERR");

    return new RuleViolation(
        formatRequest(request) + " returned " + describeReply(actual) + "; expected " + expected,
        isTransient);
  }

  private static String formatRequest(Request request) {
    return request.listWords().stream()
        .map(ScriptClient::escapeText)
        .collect(Collectors.joining(" "));
  }

  /** Returns a line for each awaited statement since the previous call, with its reply. */
  List<String> takeTranscript() {
    List<String> lines = List.copyOf(transcript);
    transcript.clear();
    return lines;
  }

  static String describeReply(Reply reply) {
    if (reply instanceof Reply.Status status) {
      return "+" + escapeText(status.text());
    } else if (reply instanceof Reply.Failure failure) {
      return "-" + escapeText(failure.text(), MAX_ERROR_LENGTH);
    } else if (reply instanceof Reply.Value value) {
      return '"' + escapeText(value.text()) + '"';
    } else if (reply instanceof Reply.Rows rows) {
      return rows.keysAndValues().stream()
          .limit(12)
          .map(ScriptClient::escapeText)
          .toList()
          .toString();
    }
    return "nil";
  }

  private static String escapeText(String text) {
    return escapeText(text, MAX_QUOTED_LENGTH);
  }

  private static String escapeText(String text, int maxLength) {
    StringBuilder escaped = new StringBuilder();
    text.chars()
        .limit(maxLength)
        .forEach(
            c ->
                escaped.append(
                    c >= ' ' && c <= '~' ? Character.toString(c) : String.format("\\x%02x", c)));
    return text.length() > maxLength
        ? escaped + "... (" + text.length() + " bytes)"
        : escaped.toString();
  }

  static Request createGet(String key) {
    return new Request(Verb.GET, key, "");
  }

  static Request createPut(String key, String value) {
    return new Request(Verb.PUT, key, value);
  }
}
