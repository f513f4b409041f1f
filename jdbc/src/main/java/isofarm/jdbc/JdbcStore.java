package isofarm.jdbc;

import isofarm.shim.Feature;
import isofarm.shim.Store;
import isofarm.shim.Transaction;
import isofarm.shim.TransactionOptions;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/** One table of a JDBC database. A session keeps its connection between transactions. */
final class JdbcStore implements Store {
  /**
   * A store does not learn that an idle session has ended, so the oldest connections are closed.
   */
  private static final int IDLE_CONNECTION_LIMIT = 64;

  private static final Map<Feature, String> STATEMENTS_BY_FEATURE =
      Map.of(
          Feature.APPEND,
          "append",
          Feature.DELETE,
          "delete",
          Feature.SCAN,
          "scan",
          Feature.LOCK,
          "get_for_update",
          Feature.RESET,
          "reset",
          Feature.MAINTAIN,
          "maintain");

  private final JdbcOptions options;
  private final Connection control;
  private final String build;
  private final Set<String> levels = new HashSet<>();
  private final Map<Integer, JdbcSession> idleSessions = new LinkedHashMap<>();

  /**
   * Opening a connection takes longer than most tasks, so a race would seldom fall inside the task.
   */
  private final Deque<Connection> taskConnections = new ConcurrentLinkedDeque<>();

  JdbcStore(JdbcOptions options) throws SQLException {
    this.options = options;
    control = options.openConnection();
    DatabaseMetaData metadata = control.getMetaData();
    build = metadata.getDatabaseProductName() + " " + metadata.getDatabaseProductVersion();
    for (Map.Entry<String, Integer> level : JdbcSession.LEVELS.entrySet()) {
      if (metadata.supportsTransactionIsolationLevel(level.getValue())) {
        levels.add(level.getKey());
      }
    }
    if (!hasTable()) {
      executeScript(control, "create");
    }
    for (String name : JdbcSession.STATEMENT_NAMES) {
      checkStatement(name);
    }
  }

  /** The table exists after a restart. */
  private boolean hasTable() {
    try (NamedStatement query = new NamedStatement(control, options.getStatement("get"))) {
      return query.bindParameters("", "").execute();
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
      throw describeStatementError(name, e);
    }
  }

  private void executeScript(Connection connection, String name) throws SQLException {
    for (String sql : options.getStatement(name).split(";", -1)) {
      try (Statement statement = connection.createStatement()) {
        if (!sql.isBlank()) {
          statement.execute(sql);
        }
      } catch (SQLException e) {
        throw describeStatementError(name, e);
      }
    }
  }

  private static SQLException describeStatementError(String name, SQLException cause) {
    return new SQLException(
        "target.statements." + name + ": " + cause.getMessage(), cause.getSQLState(), cause);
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
        (feature, name) -> {
          if (options.getStatement(name).isEmpty()) {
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
    JdbcSession session = takeIdleSession(transaction.sessionId());
    if (session == null) {
      Connection connection = options.openConnection();
      executeScript(connection, "connect");
      session =
          new JdbcSession(
              connection, options, idle -> addIdleSession(transaction.sessionId(), idle));
    }
    session.beginTransaction(transaction.level());
    return session;
  }

  private synchronized @Nullable JdbcSession takeIdleSession(int sessionId) {
    return idleSessions.remove(sessionId);
  }

  private synchronized void addIdleSession(int sessionId, JdbcSession session) {
    idleSessions.put(sessionId, session);
    if (idleSessions.size() > IDLE_CONNECTION_LIMIT) {
      Iterator<JdbcSession> oldest = idleSessions.values().iterator();
      oldest.next().closeConnection();
      oldest.remove();
    }
  }

  @Override
  public void removeAllKeys() throws SQLException {
    executeScript(control, "reset");
  }

  @Override
  public List<String> listTasks() {
    return options.getStatement("maintain").isEmpty() ? List.of() : List.of("maintain");
  }

  /** A task that conflicts with an open transaction is skipped. */
  @Override
  public void runTask(String taskName) throws SQLException {
    Connection connection = taskConnections.poll();
    try {
      connection = connection == null ? options.openConnection() : connection;
      executeScript(connection, taskName);
      taskConnections.push(connection);
    } catch (SQLException e) {
      if (connection != null) {
        connection.close();
      }
      if (options.findAbortReason(e) == null) {
        throw e;
      }
    }
  }
}
