package isofarm.target.sql.dialect;

import isofarm.config.IsolationLevel;
import isofarm.target.Transport;
import isofarm.target.sql.channel.ChannelSocketFactory;
import isofarm.target.sql.channel.PostgresqlCodec;
import isofarm.target.sql.channel.SqlChannel;
import isofarm.target.sql.channel.WireChannel;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import org.postgresql.Driver;

/** PostgreSQL. */
public final class PostgresqlDialect implements Dialect {

  /**
   * Serialization failure, deadlock, unique violation, lock timeout, cancelled statement, exhausted
   * lock, conflict or prepared transaction table, expired snapshot, and a value that is too large
   * for the covering index.
   */
  private static final Set<String> CONFLICT_STATES =
      Set.of("40001", "40P01", "23505", "55P03", "57014", "53200", "72000", "54000");

  /** The subquery hides the array's length from the planner, which would plan each execution. */
  private static final String WAITERS = " FROM (SELECT unnest((SELECT ?)) AS waiter) AS waiters";

  private static final String LOCK_WAITS_QUERY =
      "SELECT waiter, unnest(pg_blocking_pids(waiter))" + WAITERS;

  /**
   * The waits that are not for locks. VACUUM waits for the buffer pin of a blocked statement, and
   * may hold other buffers meanwhile. pg_safe_snapshot_blocking_pids would omit a waiter while an
   * earlier transaction of its session is still tracked.
   */
  private static final String OTHER_WAITS_QUERY =
      "SELECT waiter, 0"
          + WAITERS
          + ", pg_stat_get_activity(waiter)"
          + " WHERE wait_event IN ('SafeSnapshot', 'BufferPin', 'BufferContent', 'buffer_content',"
          // The names since version 19.
          + " 'BufferCleanup', 'BufferShared', 'BufferShareExclusive', 'BufferExclusive')";

  @Override
  public Connection openConnection(Endpoint endpoint, Duration timeout) throws SQLException {
    Properties properties = ChannelSocketFactory.addToProperties(endpoint.createLoginProperties());
    properties.setProperty("preferQueryMode", "extendedForPrepared");
    properties.setProperty("assumeMinServerVersion", "11");

    properties.setProperty("sslmode", "disable");
    properties.setProperty("gssEncMode", "disable");
    properties.setProperty("socketTimeout", Long.toString((timeout.toMillis() + 999) / 1000));
    String url = "jdbc:postgresql://" + endpoint.formatAddress() + "/" + endpoint.database();
    return new Driver().connect(url, properties);
  }

  @Override
  public String formatLiteral(String bytes) {
    return SqlText.quoteBytes(bytes, "\\%03o"::formatted);
  }

  @Override
  public boolean supportsPrepare(Connection connection) throws SQLException {
    try (PreparedStatement query =
        connection.prepareStatement(
            "SELECT 1 WHERE current_setting('max_prepared_transactions')::int > 0")) {
      return query.executeQuery().next();
    }
  }

  @Override
  public SqlChannel openChannel(Connection connection, Transport transport) throws SQLException {
    return new WireChannel(connection, new PostgresqlCodec(), transport);
  }

  /**
   * DEFERRABLE makes a serializable read-only transaction wait for a safe snapshot. That ends all
   * long transactions, so it has a small share.
   */
  @Override
  public List<String> listBeginVariants(IsolationLevel level, boolean isReadOnly) {
    String begin = "BEGIN ISOLATION LEVEL " + SqlText.formatLevel(level);
    String plain = isReadOnly ? begin + " READ ONLY" : begin;
    return List.of(plain, plain, plain, isReadOnly ? plain + " DEFERRABLE" : plain);
  }

  @Override
  public SqlCatalog createCatalog(int majorVersion) {
    return PostgresqlCatalog.createCatalog(majorVersion);
  }

  @Override
  public String getSessionIdQuery() {
    return "SELECT pg_backend_pid()";
  }

  @Override
  public List<LockWait> probeWaits(Connection connection, List<Long> sessionIds)
      throws SQLException {
    List<LockWait> waits = queryWaits(connection, LOCK_WAITS_QUERY, sessionIds);
    List<Long> otherIds = new ArrayList<>(sessionIds);
    otherIds.removeAll(waits.stream().map(LockWait::waiterId).toList());
    if (!otherIds.isEmpty()) {
      waits.addAll(queryWaits(connection, OTHER_WAITS_QUERY, otherIds));
    }
    return waits;
  }

  private static List<LockWait> queryWaits(Connection connection, String sql, List<Long> sessionIds)
      throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(sql)) {
      query.setObject(1, sessionIds.stream().mapToInt(Long::intValue).toArray());
      return LockWait.queryWaits(query);
    }
  }

  /** The server's own choice of a victim depends on which waiter's timer expires first. */
  @Override
  public String formatCancel(long sessionId) {
    return "SELECT pg_cancel_backend(" + sessionId + ")";
  }

  @Override
  public String formatTerminate(long sessionId) {
    return "SELECT pg_terminate_backend(" + sessionId + ")";
  }

  @Override
  public boolean isConflict(SQLException error) {
    return CONFLICT_STATES.contains(String.valueOf(error.getSQLState()));
  }
}
