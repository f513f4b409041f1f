package isofarm.target.sql.dialect;

import isofarm.config.IsolationLevel;
import isofarm.history.step.Verb;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import org.postgresql.Driver;

/** PostgreSQL. */
public final class PostgresqlDialect implements Dialect {
  private static final int FIRST_VERSION_WITH_MERGE = 15;
  private static final int FIRST_VERSION_WITH_VACUUM_OPTIONS = 12;

  /**
   * Serialization failure, deadlock, unique violation, lock timeout, cancelled statement, exhausted
   * lock or conflict table, and expired snapshot.
   */
  private static final Set<String> CONFLICT_STATES =
      Set.of("40001", "40P01", "23505", "55P03", "57014", "53200", "72000");

  @Override
  public Connection openConnection(Endpoint endpoint, Duration timeout) throws SQLException {
    Properties properties = endpoint.createLoginProperties();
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
  public String formatBegin(IsolationLevel level) {
    return "BEGIN ISOLATION LEVEL " + SqlText.formatLevel(level);
  }

  @Override
  public List<String> listWriteForms(Verb verb, int majorVersion) {
    String oldValue = verb == Verb.APPEND ? "t.v || " : "";
    List<String> forms = new ArrayList<>();
    forms.add(
        "INSERT INTO $table AS t VALUES ($key, $value) ON CONFLICT (k) DO UPDATE SET v = "
            + oldValue
            + "EXCLUDED.v");
    forms.add(
        "WITH updated AS (UPDATE $table AS t SET v = "
            + oldValue
            + "$value WHERE k = $key RETURNING k)"
            + " INSERT INTO $table SELECT $key, $value WHERE NOT EXISTS (TABLE updated)");
    if (majorVersion >= FIRST_VERSION_WITH_MERGE) {
      forms.add(SqlText.formatMerge(oldValue + "$value", "$key, $value"));
    }
    return forms;
  }

  /** Truncation would retry a table lock for 5 seconds without being listed as a waiter. */
  @Override
  public Map<String, String> listTasks(int majorVersion) {
    return majorVersion >= FIRST_VERSION_WITH_VACUUM_OPTIONS
        ? Map.of("vacuum", "VACUUM (TRUNCATE false) $table")
        : Map.of();
  }

  @Override
  public String getSessionIdQuery() {
    return "SELECT pg_backend_pid()";
  }

  @Override
  public List<LockWait> probeWaits(Connection connection, List<Long> sessionIds)
      throws SQLException {
    try (PreparedStatement query =
        connection.prepareStatement(
            "SELECT pid, unnest(pg_blocking_pids(pid)) FROM (SELECT unnest(?) AS pid) AS waiters")) {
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
