package isofarm.target.sql.dialect;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import isofarm.config.IsolationLevel;
import isofarm.history.step.Verb;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import org.mariadb.jdbc.Driver;

/** What MySQL and MariaDB have in common. MariaDB's driver connects to both. */
public abstract class InnodbDialect implements Dialect {
  /**
   * Record changed since the snapshot, duplicate key, lock timeout, full lock table, deadlock, and
   * the statement timeouts of MariaDB and MySQL.
   */
  private static final Set<Integer> CONFLICT_CODES =
      Set.of(1020, 1062, 1205, 1206, 1213, 1969, 3024);

  @Override
  public Connection openConnection(Endpoint endpoint, Duration timeout) throws SQLException {
    Properties properties = endpoint.createLoginProperties();
    properties.setProperty("sslMode", "disable");
    properties.setProperty("allowMultiQueries", "true");
    properties.setProperty("allowPublicKeyRetrieval", "true");
    properties.setProperty("allowLocalInfile", "false");
    properties.setProperty("connectTimeout", Long.toString(timeout.toMillis()));
    properties.setProperty("socketTimeout", Long.toString(timeout.toMillis()));
    String url = "jdbc:mariadb://" + endpoint.formatAddress() + "/" + endpoint.database();
    return new Driver().connect(url, properties);
  }

  @Override
  public String formatLiteral(String bytes) {
    return SqlText.isPlain(bytes)
        ? "'" + bytes + "'"
        : "X'" + HexFormat.of().formatHex(bytes.getBytes(ISO_8859_1)) + "'";
  }

  @Override
  public String formatBegin(IsolationLevel level) {
    return "SET TRANSACTION ISOLATION LEVEL " + SqlText.formatLevel(level) + "; BEGIN";
  }

  @Override
  public List<String> listWriteForms(Verb verb, int majorVersion) {
    String newValue = verb == Verb.APPEND ? "CONCAT(v, $value)" : "$value";
    List<String> forms = new ArrayList<>();
    forms.add("INSERT INTO $table VALUES ($key, $value) ON DUPLICATE KEY UPDATE v = " + newValue);
    forms.add(
        "UPDATE $table SET v = "
            + newValue
            + " WHERE k = $key;"
            + " INSERT INTO $table SELECT $key, $value FROM DUAL WHERE ROW_COUNT() = 0");
    if (verb == Verb.PUT) {
      forms.add("REPLACE INTO $table VALUES ($key, $value)");
    }
    return forms;
  }

  @Override
  public String getSessionIdQuery() {
    return "SELECT CONNECTION_ID()";
  }

  @Override
  public String formatTerminate(long sessionId) {
    return "KILL CONNECTION " + sessionId;
  }

  @Override
  public boolean isConflict(SQLException error) {
    return CONFLICT_CODES.contains(error.getErrorCode());
  }

  /** Returns whether the server has the variable {@code name}, with the value ON. */
  public static boolean isSettingEnabled(Connection connection, String name) throws SQLException {
    try (PreparedStatement query =
        connection.prepareStatement("SHOW VARIABLES WHERE variable_name = ? AND value = 'ON'")) {
      query.setString(1, name);
      return query.executeQuery().next();
    }
  }
}
