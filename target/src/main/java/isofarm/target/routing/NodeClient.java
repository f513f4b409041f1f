package isofarm.target.routing;

import static java.util.Objects.requireNonNull;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.target.Driver;
import isofarm.target.NodeState;
import isofarm.target.ReplyConsumer;
import isofarm.target.TargetFailureException;
import isofarm.target.WaitGraph;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The connections to one process of a node, from its start until it is killed. A driver's calls may
 * wait for the server, so those to a paused node are deferred until it resumes.
 */
final class NodeClient {
  @FunctionalInterface
  private interface DriverCall {
    void callDriver(Driver driver) throws InterruptedException;
  }

  /** Decides about a call for {@code session} that threw {@code failure}. */
  @FunctionalInterface
  interface FailureHandler {
    /** Throws unless the failure only loses the session. */
    void handleFailure(int session, TargetFailureException failure) throws InterruptedException;
  }

  /** Each driver numbers its own sessions densely. Index 0 is {@link WaitGraph#UNKNOWN_SESSION}. */
  private final List<Integer> sessionsByLocalNumber =
      new ArrayList<>(List.of(WaitGraph.UNKNOWN_SESSION));

  private final Map<Integer, Integer> localNumbers = new HashMap<>();
  private final Set<Integer> outstandingSessions = new LinkedHashSet<>();
  private final Set<Integer> lostSessions = new HashSet<>();

  /** The lost sessions whose deferred calls are skipped. */
  private final Set<Integer> failedSessions = new HashSet<>();

  private final List<DriverCall> deferredCalls = new ArrayList<>();
  private final int node;
  private final FailureHandler failureHandler;

  /** Null until the process is ready, and after it is killed. */
  private @Nullable Driver driver;

  private NodeState state = NodeState.RUNNING;

  NodeClient(int node, FailureHandler failureHandler) {
    this.failureHandler = failureHandler;
    this.node = node;
  }

  int getNode() {
    return node;
  }

  boolean isStarting() {
    return driver == null && state == NodeState.RUNNING;
  }

  /** Returns the driver if the process can answer now. */
  @Nullable Driver findReadyDriver() {
    return state == NodeState.RUNNING ? driver : null;
  }

  void setDriver(@Nullable Driver newDriver) {
    driver = newDriver;
  }

  void changeState(NodeState newState) throws InterruptedException {
    state = newState;
    if (state == NodeState.KILLED) {
      closeDriver();
    } else if (state == NodeState.RUNNING && driver != null) {
      for (DriverCall call : deferredCalls) {
        call.callDriver(driver);
      }
    }
    deferredCalls.clear();
  }

  void openSession(int session) throws InterruptedException {
    submitCall(session, target -> target.openSession(getLocalNumber(session)));
  }

  void sendRequest(int session, Request request) throws InterruptedException {
    outstandingSessions.add(session);
    if (driver != null && localNumbers.containsKey(session) && isConnected(session)) {
      // On a paused node, a request in the socket competes with the timers that expire at the
      // resume.
      executeCall(driver, session, target -> target.sendRequest(getLocalNumber(session), request));
    } else {
      submitCall(session, target -> target.sendRequest(getLocalNumber(session), request));
    }
  }

  boolean isConnected(int session) {
    return driver != null && !lostSessions.contains(session);
  }

  void closeSession(int session) throws InterruptedException {
    outstandingSessions.remove(session);
    int localNumber = getLocalNumber(session);
    submitCall(session, target -> target.closeSession(localNumber));
    lostSessions.add(session);
  }

  /** Closes {@code session}, after which its number stands for a new connection. */
  void forgetSession(int session) throws InterruptedException {
    closeSession(session);
    localNumbers.remove(session);
    lostSessions.remove(session);
    failedSessions.remove(session);
  }

  /** Closes every session, after which its number stands for a new connection. */
  void closeSessions() throws InterruptedException {
    for (int session : List.copyOf(localNumbers.keySet())) {
      closeSession(session);
    }
    localNumbers.clear();
    lostSessions.clear();
    failedSessions.clear();
  }

  private void submitCall(int session, DriverCall call) throws InterruptedException {
    if (driver == null || lostSessions.contains(session)) {
      lostSessions.add(session);
    } else if (state == NodeState.PAUSED) {
      deferredCalls.add(target -> executeCall(target, session, call));
    } else {
      executeCall(driver, session, call);
    }
  }

  private void executeCall(Driver target, int session, DriverCall call)
      throws InterruptedException {
    if (failedSessions.contains(session)) {
      return;
    }
    try {
      call.callDriver(target);
    } catch (TargetFailureException e) {
      failureHandler.handleFailure(session, e);
      failedSessions.add(session);
      lostSessions.add(session);
      try {
        target.closeSession(getLocalNumber(session));
      } catch (TargetFailureException closeFailure) {
        failureHandler.handleFailure(session, closeFailure);
      }
    }
  }

  /** Throws unless the node of {@code target}, this client's driver, accepts a new connection. */
  void checkNewConnection(Driver target) throws InterruptedException {
    int localNumber = sessionsByLocalNumber.size();
    sessionsByLocalNumber.add(WaitGraph.UNKNOWN_SESSION);
    try {
      target.openSession(localNumber);
    } finally {
      target.closeSession(localNumber);
    }
  }

  private int getLocalNumber(int session) {
    if (localNumbers.putIfAbsent(session, sessionsByLocalNumber.size()) == null) {
      sessionsByLocalNumber.add(session);
    }
    return requireNonNull(localNumbers.get(session));
  }

  boolean isOutstanding(int session) {
    return outstandingSessions.contains(session);
  }

  boolean hasOutstandingRequest() {
    return !outstandingSessions.isEmpty();
  }

  /** Returns whether {@link #pollReplies} can have a reply without a further action. */
  boolean expectsReply() {
    return state != NodeState.PAUSED && !outstandingSessions.isEmpty();
  }

  boolean pollReplies(long timeoutNanos, ReplyConsumer consumer) throws InterruptedException {
    int previousCount = outstandingSessions.size();
    if (driver == null || !lostSessions.isEmpty()) {
      for (int session : List.copyOf(outstandingSessions)) {
        if (!isConnected(session)) {
          deliverReply(session, Reply.CLOSED, consumer);
        }
      }
    }
    if (driver != null) {
      driver.pollReplies(
          outstandingSessions.size() < previousCount ? 0 : timeoutNanos,
          (localNumber, reply) ->
              deliverReply(sessionsByLocalNumber.get(localNumber), reply, consumer));
    }
    return outstandingSessions.size() < previousCount;
  }

  private void deliverReply(int session, Reply reply, ReplyConsumer consumer) {
    if (outstandingSessions.remove(session)) {
      consumer.acceptReply(session, reply);
    }
  }

  /** Returns the pairs of this node's {@link WaitGraph}. */
  IntStream probeWaits() throws InterruptedException {
    return driver == null || !expectsReply()
        ? IntStream.empty()
        : Arrays.stream(driver.probeWaits().pairs()).map(sessionsByLocalNumber::get);
  }

  boolean resolveDeadlock(int victim) throws InterruptedException {
    return driver != null && driver.resolveDeadlock(getLocalNumber(victim));
  }

  /** Makes every session number unused, as a reset of the driver does. */
  void forgetSessions() {
    sessionsByLocalNumber.subList(1, sessionsByLocalNumber.size()).clear();
    localNumbers.clear();
    lostSessions.clear();
    failedSessions.clear();
  }

  void closeDriver() {
    if (driver != null) {
      driver.close();
      driver = null;
    }
  }
}
