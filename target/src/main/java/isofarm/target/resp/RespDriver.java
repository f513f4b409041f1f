package isofarm.target.resp;

import isofarm.history.step.KeyPrefix;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.shim.Feature;
import isofarm.target.BatchStep;
import isofarm.target.Driver;
import isofarm.target.RawCommandSupport;
import isofarm.target.ReplyConsumer;
import isofarm.target.ReplyPoller;
import isofarm.target.Server;
import isofarm.target.SessionState;
import isofarm.target.TargetClock;
import isofarm.target.TargetInfo;
import isofarm.target.WaitGraph;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A server that speaks the target protocol, with one connection per session. */
final class RespDriver implements Driver, RawCommandSupport {
  private static final List<String> SESSION = List.of("SESSION");
  private static final Duration SLOW_YIELD = Duration.ofNanos(700_000);

  private final RespClient client;
  private final ControlConnection control;
  private final TargetInfo info;
  private final @Nullable Server process;
  private final Duration statementTimeout;

  /** Indexed by session number. */
  private final List<@Nullable Session> sessions = new ArrayList<>();

  private final List<Session> outstandingSessions = new ArrayList<>();
  private final Map<String, Integer> sessionNumbersByIdentifier = new HashMap<>();

  private final ReplyPoller poller;
  private final RespEncoder batchEncoder = new RespEncoder();

  /** Set once a commit may take effect at any later time, even after RESET. */
  private boolean hasUnknownCommit;

  /** Stands in for RESET on a target that lacks it. */
  private KeyPrefix keyPrefix = KeyPrefix.NONE;

  /** The waits that ended the latest batch's reply, which stand in for the next probe. */
  private @Nullable List<String> batchedWaits;

  private int keyRangeCount;

  private record Session(int number, RespConnection connection, SessionState state) {}

  RespDriver(
      RespClient client,
      ControlConnection control,
      TargetInfo info,
      @Nullable Server process,
      Duration statementTimeout) {
    this.client = client;
    poller =
        new ReplyPoller(client.getTransport(), SLOW_YIELD, this::readInput, this::deliverReplies);
    this.control = control;
    this.info = info;
    this.process = process;
    this.statementTimeout = statementTimeout;
    client.setTimeoutScaling(
        timeout ->
            SessionState.scaleTimeout(
                timeout, sessions.stream().flatMap(Stream::ofNullable).map(Session::state)));
  }

  @Override
  public TargetInfo getInfo() {
    return info;
  }

  @Override
  public Duration getStatementTimeout() {
    return statementTimeout;
  }

  @Override
  public void openSession(int sessionNumber) throws InterruptedException {
    var unused = findOrOpenSession(sessionNumber);
  }

  private Session findOrOpenSession(int sessionNumber) throws InterruptedException {
    Session session = findSession(sessionNumber);
    if (session == null) {
      session = new Session(sessionNumber, connectSession(sessionNumber), new SessionState());
      while (sessions.size() <= sessionNumber) {
        sessions.add(null);
      }
      sessions.set(sessionNumber, session);
    }
    return session;
  }

  @Override
  public void sendRequest(int sessionNumber, Request request) throws InterruptedException {
    Session session = findOrOpenSession(sessionNumber);
    session.state().acceptRequest(request);
    outstandingSessions.add(session);
    poller.expectReply();
    batchedWaits = null;
    client.sendRequest(
        session.connection(), keyPrefix.addToRequest(request).listWords(), statementTimeout);
  }

  @Override
  public @Nullable List<Reply> executeBatch(List<BatchStep> steps) throws InterruptedException {
    for (BatchStep step : steps) {
      RespConnection connection = findOrOpenSession(step.session()).connection();
      connection.expectBatchedReply();
      batchEncoder.appendBatchStep(
          connection.getSessionIdentifier(), keyPrefix.addToRequest(step.request()).listWords());
    }
    List<Reply> replies =
        control.callBatch(batchEncoder.takeText(), info.features().contains(Feature.WAITS));
    if (replies == null) {
      return null;
    }
    batchedWaits = BatchRules.removeWaits(replies);
    BatchRules.checkReplies(steps, replies);
    int pendingSession = 0;
    for (int index = 0; index < replies.size(); index++) {
      Reply reply = replies.get(index);
      if (BatchStep.SKIPPED.equals(reply)) {
        continue;
      }
      Session session = findOrOpenSession(steps.get(index).session());
      session.state().acceptRequest(steps.get(index).request());
      if (BatchStep.PENDING.equals(reply)) {
        pendingSession = session.number();
        outstandingSessions.add(session);
      } else {
        replies.set(index, acceptReply(session, reply));
      }
    }
    for (BatchStep step : steps) {
      Session session = findOrOpenSession(step.session());
      if (step.session() != pendingSession) {
        session.connection().cancelBatchedReply();
      }
    }
    return replies;
  }

  private @Nullable Session findSession(int sessionNumber) {
    return sessionNumber < sessions.size() ? sessions.get(sessionNumber) : null;
  }

  private RespConnection connectSession(int sessionNumber) throws InterruptedException {
    for (int attempt = 0; attempt < ControlConnection.MAX_CONNECTION_ATTEMPTS; attempt++) {
      RespConnection connection = control.openConnection();
      if (!info.features().contains(Feature.WAITS) && !info.features().contains(Feature.BATCH)) {
        return connection;
      }
      Reply reply = client.callCommand(connection, SESSION, statementTimeout);
      if (reply instanceof Reply.Value identifier) {
        sessionNumbersByIdentifier.put(identifier.text(), sessionNumber);
        connection.setSessionIdentifier(identifier.text());
        return connection;
      } else if (!reply.equals(Reply.CLOSED)) {
        throw ReplyShapes.createViolation("SESSION", "an integer", reply);
      }
    }
    throw control.diagnoseCrash();
  }

  @Override
  public boolean pollReplies(long timeoutNanos, ReplyConsumer consumer)
      throws InterruptedException {
    return poller.pollReplies(timeoutNanos, consumer);
  }

  private void readInput(long timeoutNanos) throws InterruptedException {
    if (timeoutNanos == 0 && outstandingSessions.size() == 1) {
      client.readConnection(outstandingSessions.get(0).connection());
    } else {
      client.readInput(timeoutNanos);
    }
  }

  @Override
  public Duration getPollResolution() {
    return client.getTransport().getResolution();
  }

  @Override
  public TargetClock getClock() {
    return client.getTransport().getClock();
  }

  private boolean deliverReplies(ReplyConsumer consumer) {
    boolean hasDelivered = false;
    for (int index = outstandingSessions.size() - 1; index >= 0; index--) {
      Session session = outstandingSessions.get(index);
      if (session.connection().hasReply()) {
        outstandingSessions.remove(index);
        consumer.acceptReply(
            session.number(), acceptReply(session, session.connection().takeReply()));
        hasDelivered = true;
      }
    }
    return hasDelivered;
  }

  /** Checks and applies {@code reply}, and returns it without the key prefix. */
  private Reply acceptReply(Session session, Reply reply) {
    ReplyShapes.checkReply(session.state().getStatementVerb(), reply);
    updateState(session, reply);
    return keyPrefix.removeFromReply(reply);
  }

  private void updateState(Session session, Reply reply) {
    session.state().acceptReply(reply);
    if (session.state().getStatementVerb() == Verb.COMMIT) {
      hasUnknownCommit |=
          !(reply.equals(Reply.OK) || Reply.isAborted(reply) || Reply.isYield(reply));
    }
  }

  @Override
  public WaitGraph probeWaits() throws InterruptedException {
    List<String> identifiers = batchedWaits != null ? batchedWaits : control.listWaits();
    batchedWaits = null;
    int[] pairs = new int[identifiers.size()];
    for (int index = 0; index < pairs.length; index++) {
      pairs[index] =
          sessionNumbersByIdentifier.getOrDefault(
              identifiers.get(index), WaitGraph.UNKNOWN_SESSION);
    }
    return new WaitGraph(pairs);
  }

  @Override
  public void closeSession(int sessionNumber) throws InterruptedException {
    batchedWaits = null;
    Session session = findSession(sessionNumber);
    if (session != null) {
      if (outstandingSessions.remove(session) || session.state().isPaused()) {
        updateState(session, Reply.CLOSED);
      }
      client.closeConnection(session.connection());
    }
  }

  @Override
  public void checkHealth() throws InterruptedException {
    batchedWaits = null;
    control.checkHealth();
  }

  @Override
  public RawCommandSupport findRawCommandSupport() {
    return this;
  }

  @Override
  public Reply callRawCommand(List<String> words) throws InterruptedException {
    return control.callCommand(words);
  }

  @Override
  public boolean resetData() throws InterruptedException {
    boolean hasReset = info.features().contains(Feature.RESET);
    boolean isReusable =
        hasReset ? !hasUnknownCommit : process != null && keyRangeCount < KeyPrefix.MAX_RESET_COUNT;
    if (!isReusable || !outstandingSessions.isEmpty()) {
      return false;
    }
    for (int sessionNumber = 0; sessionNumber < sessions.size(); sessionNumber++) {
      Session session = sessions.get(sessionNumber);
      if (session != null && !resetSession(session)) {
        return false;
      }
    }
    if (hasReset) {
      return control.resetData();
    }
    keyPrefix = KeyPrefix.forReset(++keyRangeCount);
    return true;
  }

  /** Ends the session's transaction, and keeps its connection if that equals a new one. */
  private boolean resetSession(Session session) throws InterruptedException {
    SessionState state = session.state();
    if (state.isPaused()) {
      return false;
    }
    if (state.isInTransaction() && session.connection().isOpen()) {
      state.acceptRequest(Request.ROLLBACK);
      Reply reply =
          client.callCommand(session.connection(), Request.ROLLBACK.listWords(), statementTimeout);
      if (!reply.equals(Reply.OK) && !Reply.isAborted(reply)) {
        return false;
      }
      state.acceptReply(reply);
    }
    if (state.hasYieldsOn() || !session.connection().isOpen()) {
      client.closeConnection(session.connection());
      sessions.set(session.number(), null);
      sessionNumbersByIdentifier.values().remove(session.number());
    }
    return true;
  }

  @Override
  public void close() {
    if (process != null) {
      client.getTransport().disableLinger();
    }
    client.close();
  }
}
