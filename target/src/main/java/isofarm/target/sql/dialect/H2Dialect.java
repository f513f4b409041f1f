package isofarm.target.sql.dialect;

import isofarm.config.IsolationLevel;
import isofarm.history.step.Verb;
import isofarm.shim.Feature;
import isofarm.target.Transport;
import isofarm.target.sql.channel.JdbcChannel;
import isofarm.target.sql.channel.SqlChannel;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import org.h2.Driver;

/** H2 2.x as a TCP server. A byte is stored as the character with the same code. */
public final class H2Dialect implements Dialect {
  /**
   * Deadlock or serialization failure, duplicate key, lock timeout, concurrent update and statement
   * timeout.
   */
  private static final Set<String> CONFLICT_STATES =
      Set.of("40001", "23505", "HYT00", "90131", "57014");

  /** A join of this table with itself would compute it again for each row. */
  private static final String SESSIONS_QUERY =
      """
      SELECT SESSION_ID, BLOCKER_ID, CONTAINS_UNCOMMITTED FROM INFORMATION_SCHEMA.SESSIONS
      WHERE BLOCKER_ID IS NOT NULL OR CONTAINS_UNCOMMITTED""";

  @Override
  public Connection openConnection(Endpoint endpoint, Duration timeout) throws SQLException {
    Properties properties = endpoint.createLoginProperties();
    // H2 does not store settings such as MODE and QUERY_CACHE_SIZE in the database.
    properties.putAll(endpoint.settings());
    properties.setProperty("NETWORK_TIMEOUT", Long.toString(timeout.toMillis()));
    String url = "jdbc:h2:tcp://" + endpoint.formatAddress() + "/" + endpoint.database();
    return new Driver().connect(url, properties);
  }

  @Override
  public String formatLiteral(String bytes) {
    return (SqlText.isPlain(bytes) ? "" : "U&") + SqlText.quoteBytes(bytes, "\\%04x"::formatted);
  }

  /** Several compatibility modes refuse LIMIT. */
  @Override
  public String formatLimit(int rowCount) {
    return " FETCH FIRST " + rowCount + " ROWS ONLY";
  }

  @Override
  public SqlChannel openChannel(Connection connection, Transport transport) throws SQLException {
    return new JdbcChannel(connection, transport);
  }

  @Override
  public boolean supportsReadOnly() {
    return false;
  }

  @Override
  public List<String> listBeginVariants(IsolationLevel level, boolean isReadOnly) {
    return List.of(
        "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL "
            + (level == IsolationLevel.SNAPSHOT_ISOLATION ? "SNAPSHOT" : SqlText.formatLevel(level))
            + "; BEGIN");
  }

  /**
   * After an own write, a backward scan of H2 2.5.252 hangs nearly every run. So do savepoints,
   * after which {@link #probeWaits} can also miss a blocker.
   */
  @Override
  public Set<Feature> listUnsupportedFeatures() {
    return Set.of(Feature.REVERSE_SCAN, Feature.SAVEPOINT);
  }

  @Override
  public SqlCatalog createCatalog(int majorVersion) {
    return new SqlCatalog(
        Map.of(
            // Without the second condition, H2 scans the whole table if the first is a range.
            Verb.GET,
            List.of(SqlText.GET, SqlText.JOINED_GET + " AND t.k = $key"),
            Verb.GETFORUPDATE,
            List.of(SqlText.GET + " FOR UPDATE"),
            Verb.SCAN,
            List.of(SqlText.SCAN, SqlText.SCAN + " FOR UPDATE"),
            Verb.PUT,
            listWriteVariants("$value"),
            Verb.APPEND,
            listWriteVariants("t.v || $value"),
            Verb.DELETE,
            List.of(SqlText.DELETE, SqlText.SUBQUERY_DELETE),
            Verb.DELETERANGE,
            List.of(SqlText.RANGE_DELETE),
            Verb.PUTIF,
            List.of(SqlText.formatConditionalUpdate("v = $value, write_id = DEFAULT"))),
        List.of(
            AccessPath.DEFAULT,
            AccessPath.RANGE,
            AccessPath.forExpression("sequential-scan", "CONCAT(k, '')"),
            AccessPath.DEFAULT.withMatch("primary-key", "key_hash = $hash")),
        Map.of(),
        Map.of(),
        Map.of());
  }

  private static List<String> listWriteVariants(String newValue) {
    String assignments = newValue + ", write_id = DEFAULT";
    return List.of(
        SqlText.formatMerge(assignments, "$key, $value, $hash"),
        "INSERT INTO $table SELECT $key, $value, $hash WHERE NOT EXISTS (SELECT k FROM FINAL TABLE"
            + " (UPDATE $table AS t SET v = "
            + assignments
            + " WHERE $match))");
  }

  @Override
  public String getSessionIdQuery() {
    return "SELECT SESSION_ID()";
  }

  /** A waiter keeps its blocker_id until it runs again, so the blocker must still be in flight. */
  @Override
  public List<LockWait> probeWaits(Connection connection, List<Long> sessionIds)
      throws SQLException {
    List<LockWait> waits = new ArrayList<>();
    Set<Long> writerIds = new HashSet<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(SESSIONS_QUERY)) {
      while (rows.next()) {
        waits.add(new LockWait(rows.getLong(1), rows.getLong(2)));
        if (rows.getBoolean(3)) {
          writerIds.add(rows.getLong(1));
        }
      }
    }
    waits.removeIf(wait -> !writerIds.contains(wait.holderId()));
    return waits;
  }

  @Override
  public String formatTerminate(long sessionId) {
    return "CALL ABORT_SESSION(" + sessionId + ")";
  }

  @Override
  public boolean isConflict(SQLException error) {
    return CONFLICT_STATES.contains(String.valueOf(error.getSQLState()));
  }
}
