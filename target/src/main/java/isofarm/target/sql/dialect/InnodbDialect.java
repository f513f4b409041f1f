package isofarm.target.sql.dialect;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import isofarm.config.IsolationLevel;
import isofarm.config.sql.SqlSchema;
import isofarm.target.Transport;
import isofarm.target.sql.channel.ChannelSocketFactory;
import isofarm.target.sql.channel.MysqlCodec;
import isofarm.target.sql.channel.SqlChannel;
import isofarm.target.sql.channel.WireChannel;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import org.mariadb.jdbc.Driver;

/** What MySQL and MariaDB have in common. MariaDB's driver connects to both. */
public abstract class InnodbDialect implements Dialect {
  /**
   * Record changed since the snapshot, duplicate key, lock timeout, full lock table, deadlock, a
   * snapshot older than a rebuilt table (159 and 1412), a write at read committed under statement
   * logging (1665), and the statement timeouts of MariaDB and MySQL.
   */
  private static final Set<Integer> CONFLICT_CODES =
      Set.of(159, 1020, 1062, 1205, 1206, 1213, 1412, 1665, 1969, 3024);

  @Override
  public Connection openConnection(Endpoint endpoint, Duration timeout) throws SQLException {
    Properties properties = ChannelSocketFactory.addToProperties(endpoint.createLoginProperties());

    // Row counts then omit a row that an update left unchanged, as in the command-line client.
    properties.setProperty("useAffectedRows", "true");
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
  public boolean skipsEqualValues() {
    return true;
  }

  @Override
  public String formatLiteral(String bytes) {
    return SqlText.isPlain(bytes)
        ? "'" + bytes + "'"
        : "X'" + HexFormat.of().formatHex(bytes.getBytes(ISO_8859_1)) + "'";
  }

  @Override
  public SqlChannel openChannel(Connection connection, Transport transport) throws SQLException {
    return new WireChannel(connection, new MysqlCodec(), transport);
  }

  @Override
  public List<String> listBeginVariants(IsolationLevel level, boolean isReadOnly) {
    String prefix =
        "SET TRANSACTION ISOLATION LEVEL "
            + SqlText.formatLevel(level)
            + (isReadOnly ? ", READ ONLY" : "");
    return List.of(prefix + "; BEGIN", prefix + "; START TRANSACTION WITH CONSISTENT SNAPSHOT");
  }

  @Override
  public SqlCatalog createCatalog(int majorVersion) {
    return InnodbCatalog.CATALOG;
  }

  @Override
  public String getSessionIdQuery() {
    return "SELECT CONNECTION_ID()";
  }

  @Override
  public List<LockWait> probeSchemaWaits(Connection connection) throws SQLException {
    try (PreparedStatement query =
        connection.prepareStatement(
            "SELECT id, 0 FROM information_schema.processlist WHERE state = 'Waiting for table metadata lock'")) {
      return LockWait.queryWaits(query);
    }
  }

  @Override
  public String formatTerminate(long sessionId) {
    return "KILL CONNECTION " + sessionId;
  }

  @Override
  public String formatDropIndex(String indexName) {
    return "DROP INDEX " + indexName + " ON " + SqlSchema.TABLE;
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
