package isofarm.target.sql;

import isofarm.config.sql.SqlSchema;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.target.Driver;
import isofarm.target.Feature;
import isofarm.target.ReplyConsumer;
import isofarm.target.TargetFailureException;
import isofarm.target.TargetInfo;
import isofarm.target.WaitGraph;
import isofarm.target.process.TargetProcess;
import isofarm.target.sql.SqlSession.Completion;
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
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A SQL server, with one connection per session and a control connection. */
final class SqlDriver implements Driver {
  private static final Logger LOGGER = LoggerFactory.getLogger(SqlDriver.class);
  private static final Reply DEADLOCK_VICTIM = new Reply.Failure(SqlSchema.DEADLOCK_VICTIM_REPLY);

  private final SqlDatabase database;
  private final Endpoint endpoint;
  private final ControlConnection control;
  private final @Nullable TargetProcess process;
  private final Duration statementTimeout;
  private final StatementFormatter formatter;
  private final TargetInfo info;

  private final Map<Integer, SqlSession> sessions = new HashMap<>();
  private final List<SqlSession> outstandingSessions = new ArrayList<>();
  private final BlockingQueue<Completion> completions = new LinkedBlockingQueue<>();

  /** Set once a session has ended unexpectedly: its transaction may outlive a reset. */
  private boolean hasLostSession;

  private boolean isClosed;

  /** Creates the table. {@code process} is null for an attached server. */
  static SqlDriver openDriver(
      SqlDatabase database,
      Endpoint endpoint,
      @Nullable TargetProcess process,
      Duration statementTimeout)
      throws SQLException, InterruptedException {
    ControlConnection control =
        new ControlConnection(database.dialect(), endpoint, process, statementTimeout);
    try {
      control.executeSql("CREATE TABLE", database.getSchema().createTable());
      return new SqlDriver(database, endpoint, control, process, statementTimeout);
    } catch (SQLException | InterruptedException | RuntimeException e) {
      control.close();
      throw e;
    }
  }

  private SqlDriver(
      SqlDatabase database,
      Endpoint endpoint,
      ControlConnection control,
      @Nullable TargetProcess process,
      Duration statementTimeout)
      throws SQLException {
    this.database = database;
    this.endpoint = endpoint;
    this.control = control;
    this.process = process;
    this.statementTimeout = statementTimeout;
    DatabaseMetaData metadata = control.getMetadata();
    formatter = new StatementFormatter(database.dialect(), metadata.getDatabaseMajorVersion());
    Set<Feature> features = EnumSet.complementOf(EnumSet.of(Feature.YIELD));
    if (formatter.listTaskNames().isEmpty()) {
      features.remove(Feature.MAINTAIN);
    }
    if (!control.supportsWaitProbe()) {
      features.remove(Feature.WAITS);
    }
    info =
        new TargetInfo(
            database.protocol() + " " + metadata.getDatabaseProductVersion(),
            Collections.unmodifiableSet(features),
            formatter.listTaskNames(),
            formatter.countWriteForms());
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
    try {
      if (!sessions.containsKey(number)) {
        sessions.put(
            number,
            SqlSession.openSession(
                number,
                () -> new SessionConnection(database, endpoint, formatter),
                statementTimeout));
      }
    } catch (ExecutionException e) {
      throw diagnoseFailure(Objects.requireNonNull(e.getCause()));
    }
  }

  private RuntimeException diagnoseFailure(Throwable failure) throws InterruptedException {
    hasLostSession = true;
    control.checkHealth();
    return failure instanceof SQLException error
        ? ControlConnection.createRefusal("a connection", error)
        : new IllegalStateException("the JDBC driver failed", failure);
  }

  @Override
  public void sendRequest(int sessionNumber, Request request) throws InterruptedException {
    openSession(sessionNumber);
    SqlSession session = Objects.requireNonNull(sessions.get(sessionNumber));
    outstandingSessions.add(session);
    session.sendRequest(request, completions);
  }

  @Override
  public boolean pollReplies(long timeoutNanos, ReplyConsumer consumer)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeoutNanos;
    boolean hasDelivered = false;
    while (true) {
      long remainingNanos = hasDelivered ? 0 : deadlineNanos - System.nanoTime();
      Completion completion = completions.poll(remainingNanos, TimeUnit.NANOSECONDS);
      if (completion == null) {
        return hasDelivered;
      }
      if (outstandingSessions.remove(completion.session())) {
        consumer.acceptReply(completion.session().number, acceptCompletion(completion));
        hasDelivered = true;
      }
    }
  }

  private Reply acceptCompletion(Completion completion) throws InterruptedException {
    if (completion.failure() != null) {
      throw diagnoseFailure(completion.failure());
    }
    SqlSession session = completion.session();
    Reply reply =
        session.isVictim && Reply.isAborted(completion.reply())
            ? DEADLOCK_VICTIM
            : completion.reply();
    session.isVictim = false;
    session.state.acceptReply(reply);
    hasLostSession |= session.state.isClosed();
    return reply;
  }

  @Override
  public WaitGraph probeWaits() throws InterruptedException {
    List<Long> waiterIds = outstandingSessions.stream().map(SqlSession::getSessionId).toList();
    List<LockWait> waits = waiterIds.isEmpty() ? List.of() : control.probeWaits(waiterIds);
    int[] pairs = new int[2 * waits.size()];
    for (int index = 0; index < waits.size(); index++) {
      pairs[2 * index] = findSessionNumber(waits.get(index).waiterId());
      pairs[2 * index + 1] = findSessionNumber(waits.get(index).holderId());
    }
    return new WaitGraph(pairs);
  }

  private int findSessionNumber(long sessionId) {
    for (SqlSession session : sessions.values()) {
      if (session.getSessionId() == sessionId) {
        return session.number;
      }
    }
    return WaitGraph.UNKNOWN_SESSION;
  }

  @Override
  public boolean resolveDeadlock(int victim) throws InterruptedException {
    SqlSession session = Objects.requireNonNull(sessions.get(victim));
    String sql = database.dialect().formatCancel(session.getSessionId());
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
    boolean isOutstanding = outstandingSessions.remove(session);
    hasLostSession |= isOutstanding && session.state.getStatementVerb() == Verb.COMMIT;
    session.state.acceptReply(Reply.CLOSED);
    session.closeAsynchronously();
    // A server does not notice a closed socket while the statement waits for a lock.
    if (isOutstanding) {
      control.terminateSession(session.getSessionId());
    }
  }

  @Override
  public void checkHealth() throws InterruptedException {
    control.checkHealth();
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
        sendRequest(session.number, Request.ROLLBACK);
      }
    }
    while (!outstandingSessions.isEmpty()) {
      if (!pollReplies(statementTimeout.toNanos(), (session, reply) -> {}) || hasLostSession) {
        return false;
      }
    }
    // After DELETE, InnoDB's background purge would make the locks of the next run vary.
    control.executeSql("TRUNCATE", "TRUNCATE TABLE " + SqlSchema.TABLE);
    return true;
  }

  @Override
  public @Nullable String formatSql(Request request) {
    return formatter.formatSql(request);
  }

  @Override
  public synchronized void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    if (process == null) {
      terminateOutstandingSessions();
    }
    sessions.values().forEach(SqlSession::closeAsynchronously);
    control.close();
  }

  /** On an attached server, deadlocked sessions would otherwise keep their locks. */
  private void terminateOutstandingSessions() {
    try {
      for (SqlSession session : List.copyOf(outstandingSessions)) {
        closeSession(session.number);
      }
    } catch (TargetFailureException e) {
      LOGGER.debug("cannot terminate a session of {}", endpoint, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
