package isofarm.jdbc;

import isofarm.shim.Feature;
import isofarm.shim.Store;
import isofarm.shim.Transaction;
import isofarm.shim.TransactionOptions;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;

/** One table of a JDBC database. A session keeps its connection between transactions. */
final class JdbcStore implements Store {
  private static final Map<Feature, List<String>> STATEMENTS_BY_FEATURE =
      Map.ofEntries(
          Map.entry(Feature.APPEND, List.of("append")),
          Map.entry(Feature.DELETE, List.of("delete")),
          Map.entry(Feature.SCAN, List.of("scan")),
          Map.entry(Feature.LOCK, List.of("get_for_update")),
          Map.entry(Feature.RESET, List.of("reset")),
          Map.entry(Feature.MAINTAIN, List.of("maintain")),
          Map.entry(Feature.REVERSE_SCAN, List.of("scan", "scan_reverse")),
          Map.entry(Feature.SCAN_LIMIT, List.of("scan", "limit_clause")),
          Map.entry(Feature.DELETE_RANGE, List.of("delete", "delete_range")),
          Map.entry(Feature.SAVEPOINT, List.of("savepoint", "rollback_to")),
          Map.entry(Feature.CONDITIONAL_PUT, List.of("update_if")));

  private final JdbcOptions options;
  private Connection control;
  private final String build;
  private final Set<String> levels = new HashSet<>();

  /** Derby does not detect a deadlock between tasks, and isofarm turns its lock timeout off. */
  private final Semaphore taskPermits;

  /** Each session has its own thread. */
  private static final ThreadLocal<JdbcSession> SESSION = new ThreadLocal<>();

  JdbcStore(JdbcOptions options) throws SQLException {
    this.options = options;
    control = options.openConnection();
    DatabaseMetaData metadata = control.getMetaData();
    build = metadata.getDatabaseProductName() + " " + metadata.getDatabaseProductVersion();
    taskPermits = new Semaphore(isDerby() ? 1 : Integer.MAX_VALUE);
    for (Map.Entry<String, Integer> level : JdbcSession.LEVELS.entrySet()) {
      if (metadata.supportsTransactionIsolationLevel(level.getValue())) {
        levels.add(level.getKey());
      }
    }
    boolean isSetUp = trySetUpControl();
    if (!hasTable()) {
      options.executeScript(control, "create");
    }
    if (!isSetUp) {
      setUpControl();
    }
    for (String name : JdbcSession.STATEMENT_NAMES) {
      checkStatement(name);
    }
  }

  /** Returns false if {@code connect} fails, as it may before {@code create} has run. */
  private boolean trySetUpControl() {
    try {
      setUpControl();
      return true;
    } catch (SQLException e) {
      return false;
    }
  }

  private void setUpControl() throws SQLException {
    try {
      options.executeScript(control, "connect");
    } finally {
      control.setAutoCommit(true);
    }
  }

  /** The table exists after a restart. */
  private boolean hasTable() {
    try (NamedStatement query = new NamedStatement(control, options.getStatement("get"))) {
      return query.bindParameters("", "", "").execute();
    } catch (SQLException e) {
      return false;
    }
  }

  private void checkStatement(String name) throws SQLException {
    try {
      if (!options.getStatement(name).isEmpty()) {
        new NamedStatement(control, options.getStatement(name)).close();
      }
    } catch (SQLException e) {
      throw JdbcOptions.describeStatementError(name, e);
    }
  }

  @Override
  public String getBuild() {
    return build;
  }

  @Override
  public boolean hasRows() {
    return true;
  }

  @Override
  public Set<String> listLevels() {
    return levels;
  }

  /** Only a thread of an embedded engine shows whether it waits for a lock. */
  @Override
  public Set<Feature> listFeatures() {
    Set<Feature> features = new HashSet<>(STATEMENTS_BY_FEATURE.keySet());
    STATEMENTS_BY_FEATURE.forEach(
        (feature, names) -> {
          if (names.stream().map(options::getStatement).anyMatch(String::isEmpty)) {
            features.remove(feature);
          }
        });
    if (options.isEmbedded()) {
      features.addAll(Store.super.listFeatures());
    }
    return features;
  }

  @Override
  public Transaction beginTransaction(TransactionOptions transaction) throws SQLException {
    JdbcSession session = findOrOpenSession();
    session.beginTransaction(transaction.level());
    return session;
  }

  private JdbcSession findOrOpenSession() throws SQLException {
    JdbcSession session = SESSION.get();
    if (session == null || session.isClosed()) {
      Connection connection = options.openConnection();
      try {
        options.executeScript(connection, "connect");
        session = new JdbcSession(connection, options, isDerby() && options.isEmbedded());
      } catch (SQLException e) {
        connection.close();
        throw e;
      }
      SESSION.set(session);
    }
    return session;
  }

  @Override
  public void closeSession(int sessionId) {
    JdbcSession session = SESSION.get();
    if (session != null) {
      SESSION.remove();
      session.closeConnection();
    }
  }

  @Override
  public synchronized void removeAllKeys() throws SQLException {
    if (!options.isEmbedded() && !control.isValid(0)) {
      control.close();
      control = options.openConnection();
      setUpControl();
    }
    options.executeScript(control, "reset");
  }

  @Override
  public List<String> listTasks() {
    return options.getStatement("maintain").isEmpty() ? List.of() : List.of("maintain");
  }

  /** A task that conflicts with an open transaction or another task is skipped. */
  @Override
  public void runTask(String taskName) throws SQLException {
    if (!taskPermits.tryAcquire()) {
      return;
    }
    try {
      findOrOpenSession().executeScript(taskName);
    } catch (SQLException e) {
      if (!isCausedByConflict(e)) {
        throw e;
      }
    } finally {
      taskPermits.release();
    }
  }

  /** An interrupt can close the database of another embedded engine. */
  @Override
  public void cancelTask(Thread thread) {
    if (isDerby() && options.isEmbedded()) {
      thread.interrupt();
    }
  }

  private boolean isDerby() {
    return build.startsWith("Apache Derby");
  }

  /** A stored procedure wraps the error of its statement. */
  private boolean isCausedByConflict(Throwable error) {
    return (error instanceof SQLException sqlError && options.findAbortReason(sqlError) != null)
        || (error.getCause() != null && isCausedByConflict(error.getCause()));
  }
}
