package isofarm.target.sql;

import isofarm.config.sql.SqlSchema;
import isofarm.history.proof.TargetFailure;
import isofarm.target.ErrorTexts;
import isofarm.target.ReplyMask;
import isofarm.target.Server;
import isofarm.target.TargetFailureException;
import isofarm.target.Transport;
import isofarm.target.sql.channel.ChannelSocketFactory;
import isofarm.target.sql.channel.JdbcChannel;
import isofarm.target.sql.dialect.Dialect;
import isofarm.target.sql.dialect.Endpoint;
import isofarm.target.sql.dialect.LockWait;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The connection for statements that belong to no session. It turns errors into failures. */
final class ControlConnection implements AutoCloseable {
  private final Dialect dialect;
  private final Endpoint endpoint;
  private final Transport transport;
  private final @Nullable Server process;
  private final Duration timeout;
  private Connection connection;

  @FunctionalInterface
  private interface Call<T> {
    T callServer() throws SQLException;
  }

  ControlConnection(
      Dialect dialect,
      Endpoint endpoint,
      Transport transport,
      @Nullable Server process,
      Duration timeout)
      throws SQLException {

    this.dialect = dialect;
    this.endpoint = endpoint;
    this.transport = transport;
    this.process = process;
    this.timeout = timeout;
    connection = openConnection();
  }

  private Connection openConnection() throws SQLException {
    return ChannelSocketFactory.connectThrough(
        transport::createSocket, () -> dialect.openConnection(endpoint, timeout));
  }

  /**
   * Creates the table on PostgreSQL's primary, without waiting for a standby. On a standby, throws
   * until the table has arrived.
   */
  ReplicationRole createReplicatedTable(String createTable)
      throws SQLException, InterruptedException {
    if (queryColumn("SELECT 1 WHERE pg_is_in_recovery()").isEmpty()) {
      executeSql("CREATE TABLE", "SET synchronous_commit = local; " + createTable);
      return ReplicationRole.PRIMARY;
    }
    executeOnce("SELECT '" + SqlSchema.TABLE + "'::regclass");
    return ReplicationRole.STANDBY;
  }

  boolean supportsWaitProbe() throws SQLException {
    return dialect.supportsWaitProbe(connection);
  }

  boolean supportsPrepare() throws SQLException {
    return dialect.supportsPrepare(connection);
  }

  /** Rolls back the prepared transactions of sessions whose quoted name {@code isSelected}. */
  void rollBackPrepared(Predicate<String> isSelected) throws InterruptedException {
    String query =
        "SELECT quote_literal(gid) FROM pg_prepared_xacts WHERE database = current_database() AND starts_with(gid, '"
            + SqlSchema.TABLE
            + "')";
    for (String name : queryColumn(query)) {
      if (isSelected.test(name)) {
        executeSql("ROLLBACK PREPARED", "ROLLBACK PREPARED " + name);
      }
    }
  }

  DatabaseMetaData getMetadata() throws SQLException {
    return connection.getMetaData();
  }

  /** Runs {@code sql}, which must be idempotent. {@code purpose} names it in a failure. */
  void executeSql(String purpose, String sql) throws InterruptedException {
    callWithRetry(purpose, () -> executeOnce(sql));
  }

  private boolean executeOnce(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.execute(sql);
    }
  }

  /** Ends the session with {@code sessionId}, unless it has ended already. */
  void terminateSession(long sessionId) throws InterruptedException {
    try {
      executeOnce(dialect.formatTerminate(sessionId));
    } catch (SQLException e) {
      checkHealth();
    }
  }

  void checkHealth() throws InterruptedException {
    executeSql("SELECT 1", "SELECT 1");
  }

  List<LockWait> probeWaits(List<Long> sessionIds) throws InterruptedException {
    return callWithRetry("the wait probe", () -> dialect.probeWaits(connection, sessionIds));
  }

  List<LockWait> probeSchemaWaits() throws InterruptedException {
    return callWithRetry("the wait probe", () -> dialect.probeSchemaWaits(connection));
  }

  boolean hasRows() throws InterruptedException {
    return !queryColumn("SELECT 1 FROM " + SqlSchema.TABLE + dialect.formatLimit(1)).isEmpty();
  }

  Set<String> listIndexNames() throws InterruptedException {
    return callWithRetry(
        "the list of indexes",
        () -> {
          Set<String> names = new TreeSet<>();
          try (ResultSet rows =
              connection
                  .getMetaData()
                  .getIndexInfo(
                      connection.getCatalog(),
                      connection.getSchema(),
                      SqlSchema.TABLE,
                      false,
                      true)) {
            while (rows.next()) {
              names.add(rows.getString("INDEX_NAME"));
            }
          }
          return names;
        });
  }

  private List<String> queryColumn(String query) throws InterruptedException {
    return callWithRetry(
        "SELECT",
        () -> {
          try (Statement statement = connection.createStatement()) {
            return JdbcChannel.readCells(statement.executeQuery(query));
          }
        });
  }

  /** Repeats {@code call} once on a new connection, which tells a crash from a lost connection. */
  private <T> T callWithRetry(String purpose, Call<T> call) throws InterruptedException {
    long startNanos = transport.getClock().getNanos();
    try {
      return call.callServer();
    } catch (SQLException firstError) {
      checkTimeout(purpose, startNanos);
    }
    try {
      close();
      connection = openConnection();
    } catch (SQLException e) {
      checkTimeout(purpose, startNanos);
      throw process != null
          ? process.diagnoseCrash()
          : TargetFailureException.forRefusedConnection();
    }
    try {
      return call.callServer();
    } catch (SQLException e) {
      checkTimeout(purpose, startNanos);
      throw createRefusal(purpose, e);
    }
  }

  private void checkTimeout(String purpose, long startNanos) {
    if (transport.getClock().getNanos() - startNanos >= timeout.toNanos()) {
      throw TargetFailureException.forTimeout(purpose, timeout);
    }
  }

  TargetFailureException createRefusal(String purpose, SQLException error) {
    return new TargetFailureException(
        new TargetFailure.ErrorReply(
            "the target refused "
                + purpose
                + ": "
                + ErrorTexts.maskValues(
                    SqlErrors.describeError(error, ReplyMask.forProcess(process)))));
  }

  @Override
  public void close() {
    SqlErrors.closeQuietly(connection);
  }
}
