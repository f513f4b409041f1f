package isofarm.target.sql;

import isofarm.config.Protocol;
import isofarm.config.sql.SqlSchema;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shim.Feature;
import isofarm.target.Driver;
import isofarm.target.ReplyConsumer;
import isofarm.target.ReplyMask;
import isofarm.target.ReplyPoller;
import isofarm.target.Server;
import isofarm.target.TargetClock;
import isofarm.target.TargetFailureException;
import isofarm.target.TargetInfo;
import isofarm.target.Transport;
import isofarm.target.WaitGraph;
import isofarm.target.host.NativeTransport;
import isofarm.target.sql.channel.ChannelSocketFactory;
import isofarm.target.sql.dialect.Endpoint;
import isofarm.target.sql.dialect.LockWait;
import java.sql.DatabaseMetaData;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A SQL server, with one connection per session and a control connection. */
final class SqlDriver implements Driver {
  private static final Logger LOGGER = LoggerFactory.getLogger(SqlDriver.class);

  /** How long a disconnect waits for the server's rollback, which would race with the next step. */
  private static final Duration DISCONNECT_TIMEOUT = Duration.ofMillis(100);

  /** Above the time of nearly every statement, and below a time slice. */
  private static final Duration SLOW_YIELD = Duration.ofMillis(2);

  private final SqlDatabase database;
  private final Endpoint endpoint;
  private final ControlConnection control;
  private final @Nullable Server process;
  private final Duration statementTimeout;
  private final StatementFormatter formatter;
  private TargetInfo info;
  private final ReplicationRole role;

  private final Map<Integer, SqlSession> sessions = new HashMap<>();
  private final List<SqlSession> outstandingSessions = new ArrayList<>();
  private final WaitCache waitCache;
  private final VictimFilter victimFilter;
  private final Transport transport;
  private final ReplyPoller poller;
  private boolean hasCreatedIndex;
  private boolean defersBegin;

  /** Set once a session has ended unexpectedly: its transaction may outlive a reset. */
  private boolean hasLostSession;

  private boolean isClosed;

  /** Creates the table. {@code process} is null for an attached server. */
  static SqlDriver openDriver(
      SqlDatabase database,
      Endpoint endpoint,
      @Nullable Server process,
      Duration statementTimeout,
      boolean isReplicated)
      throws SQLException, InterruptedException {
    Transport transport = process == null ? new NativeTransport() : process.openTransport();
    ControlConnection control = null;
    try {
      control =
          new ControlConnection(database.dialect(), endpoint, transport, process, statementTimeout);
      ReplicationRole role = ReplicationRole.NONE;
      if (isReplicated) {
        role = control.createReplicatedTable(database.getSchema().createTable());
      } else {
        control.executeSql("CREATE TABLE", database.getSchema().createTable());
      }
      return new SqlDriver(database, endpoint, transport, control, process, statementTimeout, role);
    } catch (SQLException | InterruptedException | RuntimeException e) {
      if (control != null) {
        control.close();
      }
      transport.close();
      throw e;
    }
  }

  private SqlDriver(
      SqlDatabase database,
      Endpoint endpoint,
      Transport transport,
      ControlConnection control,
      @Nullable Server process,
      Duration statementTimeout,
      ReplicationRole role)
      throws SQLException, InterruptedException {
    this.role = role;
    this.database = database;
    this.endpoint = endpoint;
    this.control = control;
    this.transport = transport;
    victimFilter = new VictimFilter(transport.getClock());
    poller = new ReplyPoller(transport, SLOW_YIELD, transport::serveChannels, this::deliverReplies);
    this.process = process;
    this.statementTimeout = statementTimeout;
    waitCache = new WaitCache(database.dialect().formatCancel(0) == null);
    DatabaseMetaData metadata = control.getMetadata();
    formatter =
        new StatementFormatter(
            database.dialect(), metadata.getDatabaseMajorVersion(), process == null);
    Set<Feature> features =
        EnumSet.of(
            Feature.APPEND,
            Feature.DELETE,
            Feature.SCAN,
            Feature.LOCK,
            Feature.RESET,
            Feature.REVERSE_SCAN,
            Feature.SCAN_LIMIT,
            Feature.DELETE_RANGE,
            Feature.SAVEPOINT,
            Feature.CONDITIONAL_PUT);
    features.removeAll(database.dialect().listUnsupportedFeatures());
    if (database.dialect().supportsReadOnly()) {
      features.add(Feature.READ_ONLY);
    }
    if (control.supportsPrepare()) {
      features.add(Feature.YIELD);
    }
    if (!formatter.listTaskNames().isEmpty()) {
      features.add(Feature.MAINTAIN);
    }
    if (role != ReplicationRole.NONE) {
      // A standby would show the old rows until it has applied the TRUNCATE.
      features.remove(Feature.RESET);
    }
    if (control.supportsWaitProbe()) {
      features.add(Feature.WAITS);
    }
    info =
        new TargetInfo(
            database.protocol() + " " + metadata.getDatabaseProductVersion(),
            Collections.unmodifiableSet(features),
            formatter.listTaskNames(),
            formatter.describeForms());
    if (features.contains(Feature.YIELD)) {
      // Prepared transactions survive a kill of the server, and of an attached client.
      control.rollBackPrepared(name -> true);
    }
  }

  void disableFeatures(List<String> names) {
    info = info.withoutFeatures(names);
  }

  /** Sends each later BEGIN together with its session's next statement. */
  void deferBeginStatements() {
    defersBegin = true;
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
  public void openSession(int number) throws InterruptedException {
    if (sessions.containsKey(number)) {
      return;
    }
    try {
      // The connection itself has no timeouts.
      sessions.put(
          number, transport.callWithTimeout(() -> connectSession(number), statementTimeout));
    } catch (TimeoutException e) {
      throw TargetFailureException.forTimeout("a connection request", statementTimeout);
    } catch (ExecutionException e) {
      throw diagnoseFailure(Objects.requireNonNull(e.getCause()));
    }
  }

  private SqlSession connectSession(int number) throws SQLException {
    return ChannelSocketFactory.connectThrough(
        transport::createAdoptableSocket,
        () ->
            new SqlSession(
                number,
                database.dialect().openConnection(endpoint, Duration.ZERO),
                database,
                formatter,
                info.features().contains(Feature.YIELD),
                role,
                transport,
                ReplyMask.forProcess(process)));
  }

  private RuntimeException diagnoseFailure(Throwable failure) throws InterruptedException {
    hasLostSession = true;
    control.checkHealth();
    return failure instanceof SQLException error
        ? control.createRefusal("a connection", error)
        : new IllegalStateException("the JDBC driver failed", failure);
  }

  @Override
  public void sendRequest(int sessionNumber, Request request) throws InterruptedException {
    openSession(sessionNumber);
    SqlSession session = Objects.requireNonNull(sessions.get(sessionNumber));
    outstandingSessions.add(session);
    poller.expectReply();
    hasCreatedIndex |= formatter.createsIndex(request);
    session.sendRequest(request, defersBegin && request.verb() == Verb.BEGIN);
  }

  @Override
  public boolean pollReplies(long timeoutNanos, ReplyConsumer consumer)
      throws InterruptedException {
    boolean hasReply = poller.pollReplies(timeoutNanos, consumer);
    if (hasReply
        && !outstandingSessions.isEmpty()
        && waitCache.findGraph(outstandingSessions) == null) {
      // The reply may have woken a waiter, which a probe would only find running.
      poller.expectReply();
      poller.pollReplies(0, consumer);
    }
    return hasReply;
  }

  @Override
  public Duration getPollResolution() {
    return transport.getResolution();
  }

  @Override
  public TargetClock getClock() {
    return transport.getClock();
  }

  private boolean deliverReplies(ReplyConsumer consumer) {
    boolean hasDelivered = false;
    for (int index = outstandingSessions.size() - 1; index >= 0; index--) {
      SqlSession session = outstandingSessions.get(index);
      Reply reply = session.pollReply();
      if (reply != null) {
        outstandingSessions.remove(index);
        hasLostSession |= session.state.isClosed();
        waitCache.acceptReply(session);
        victimFilter.acceptReply(session.sessionId, reply, outstandingSessions);
        consumer.acceptReply(session.number, reply);
        hasDelivered = true;
      }
    }
    return hasDelivered;
  }

  @Override
  public WaitGraph probeWaits() throws InterruptedException {
    WaitGraph graph = waitCache.findGraph(outstandingSessions);
    if (graph == null) {
      graph = queryWaits();
      waitCache.storeGraph(
          graph,
          holder -> sessions.containsKey(holder) && sessions.get(holder).state.isInTransaction());
    }
    return graph;
  }

  private WaitGraph queryWaits() throws InterruptedException {
    List<Long> waiterIds = outstandingSessions.stream().map(session -> session.sessionId).toList();
    List<LockWait> waits = waiterIds.isEmpty() ? List.of() : control.probeWaits(waiterIds);
    if (outstandingSessions.stream()
        .anyMatch(session -> session.state.getStatementVerb() == Verb.MAINTAIN)) {
      waits = Stream.concat(waits.stream(), control.probeSchemaWaits().stream()).toList();
    }
    if (database.protocol() == Protocol.H2) {
      waits = victimFilter.filterWaits(waits);
    }
    int[] pairs = new int[2 * waits.size()];
    for (int index = 0; index < waits.size(); index++) {
      pairs[2 * index] = findSessionNumber(waits.get(index).waiterId());
      pairs[2 * index + 1] = findSessionNumber(waits.get(index).holderId());
    }
    return new WaitGraph(pairs);
  }

  /** PostgreSQL's ids are process ids, so an open session can have the id of a closed one. */
  private int findSessionNumber(long sessionId) {
    int number = WaitGraph.UNKNOWN_SESSION;
    for (SqlSession session : sessions.values()) {
      if (session.sessionId == sessionId
          && (number == WaitGraph.UNKNOWN_SESSION || !session.state.isClosed())) {
        number = session.number;
      }
    }
    return number;
  }

  @Override
  public boolean resolveDeadlock(int victim) throws InterruptedException {
    SqlSession session = Objects.requireNonNull(sessions.get(victim));
    String sql = database.dialect().formatCancel(session.sessionId);
    if (sql == null) {
      return false;
    }
    session.isVictim = true;
    control.executeSql("the cancellation of a deadlock victim", sql);
    return true;
  }

  @Override
  public void closeSession(int sessionNumber) throws InterruptedException {
    SqlSession session = sessions.get(sessionNumber);
    if (session == null || session.state.isClosed()) {
      return;
    }
    waitCache.discardGraph();
    boolean isOutstanding = outstandingSessions.remove(session);
    hasLostSession |= isOutstanding && session.state.getStatementVerb() == Verb.COMMIT;
    boolean mayBePrepared = session.mayBePrepared();
    session.state.acceptReply(Reply.CLOSED);
    // A server does not notice a closed socket while the statement waits for a lock.
    if (isOutstanding && session.state.getStatementVerb() != Verb.COMMIT) {
      control.terminateSession(session.sessionId);
    }
    session.channel.disconnect(mayBePrepared ? statementTimeout : DISCONNECT_TIMEOUT);
    if (mayBePrepared) {
      control.rollBackPrepared(SqlSchema.formatTransactionId(sessionNumber)::equals);
    }
  }

  @Override
  public void checkHealth() throws InterruptedException {
    control.checkHealth();
    // Only now is the server known to answer. The transaction would keep its locks for ever.
    for (SqlSession session : sessions.values()) {
      if (session.mayHaveLeftPrepared) {
        control.rollBackPrepared(SqlSchema.formatTransactionId(session.number)::equals);
        session.mayHaveLeftPrepared = false;
      }
    }
  }

  boolean hasRows() throws InterruptedException {
    return control.hasRows();
  }

  @Override
  public boolean resetData() throws InterruptedException {
    if (isClosed || hasLostSession || !outstandingSessions.isEmpty()) {
      return false;
    }
    sessions.values().removeIf(session -> session.state.isClosed());
    for (SqlSession session : sessions.values()) {
      if (session.state.isInTransaction()) {
        sendRequest(session.number, session.state.isPaused() ? Request.RESUME : Request.ROLLBACK);
      }
    }
    while (!outstandingSessions.isEmpty()) {
      if (!pollReplies(statementTimeout.toNanos(), (session, reply) -> {}) || hasLostSession) {
        return false;
      }
    }
    sessions.values().forEach(SqlSession::resetState);
    if (process == null) {
      dropStepIndexes();
    }
    if (hasCreatedIndex && process != null) {
      control.executeSql(
          "DROP TABLE",
          "DROP TABLE IF EXISTS " + SqlSchema.TABLE + "; " + database.getSchema().createTable());
      hasCreatedIndex = false;
    } else {
      // After DELETE, InnoDB's background purge would make the locks of the next run vary.
      control.executeSql("TRUNCATE", "TRUNCATE TABLE " + SqlSchema.TABLE);
    }
    return true;
  }

  /** The table of an attached server may have the user's indexes, triggers and views. */
  private void dropStepIndexes() throws InterruptedException {
    for (String name : control.listIndexNames()) {
      if (StepIndexes.isCreatedByStep(name)) {
        control.executeSql("DROP INDEX", database.dialect().formatDropIndex(name));
      }
    }
  }

  @Override
  public @Nullable String formatSql(Step step) {
    if (step.hasVerb(Verb.RESUME)) {
      return StatementFormatter.formatCommitPrepared(step.session());
    }
    return Reply.isYield(step.reply())
        ? StatementFormatter.formatPrepare(step.session())
        : formatter.formatSql(step.request());
  }

  @Override
  public synchronized void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    if (process == null) {
      closeSessions();
    }
    sessions.values().forEach(session -> session.channel.close());
    control.close();
    transport.close();
  }

  /**
   * On an attached server, deadlocked and prepared transactions would otherwise keep their locks.
   */
  private void closeSessions() {
    try {
      for (SqlSession session : sessions.values()) {
        closeSession(session.number);
      }
    } catch (TargetFailureException e) {
      LOGGER.debug("cannot terminate a session of {}", endpoint, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
