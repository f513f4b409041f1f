package isofarm.yardstick.embedded;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import isofarm.yardstick.server.AbortedException;
import isofarm.yardstick.server.Engine;
import isofarm.yardstick.server.ServerOptions;
import isofarm.yardstick.server.Transaction;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * DuckDB over JDBC, arranged so that one cause remains: an update does not conflict with a
 * concurrent delete. Transactions are delimited in SQL, because the driver autocommits after a
 * failed {@code commit()}.
 */
public final class DuckDbEngine implements Engine {
  private static final String URL =
      "jdbc:duckdb:memory:kv;threads=1;autoinstall_known_extensions=false";
  private static final Pattern CONFLICT = Pattern.compile("(?i)conflict|duplicate key");

  private final Deque<Connection> idleConnections = new ArrayDeque<>();

  public DuckDbEngine(ServerOptions options) throws SQLException {
    removeAllKeys();
  }

  @Override
  public List<String> listFeatures() {
    return List.of("append", "delete", "reset");
  }

  @Override
  public Transaction beginTransaction(long sessionId) throws SQLException {
    return new SqlTransaction();
  }

  @Override
  public void removeAllKeys() throws SQLException {
    var transaction = new SqlTransaction();
    for (String table : List.of("kv", "inserts")) {
      transaction.executeUpdate(
          "CREATE OR REPLACE TABLE " + table + " (v TEXT, k TEXT PRIMARY KEY)");
    }
    transaction.commitTransaction();
  }

  private final class SqlTransaction implements Transaction {
    private final Connection connection;
    private boolean isOpen = true;

    SqlTransaction() throws SQLException {
      connection =
          idleConnections.isEmpty() ? DriverManager.getConnection(URL) : idleConnections.pop();
      executeUpdate("BEGIN");
    }

    @Override
    public @Nullable String getValue(String key) throws SQLException {
      try (PreparedStatement query = prepareStatement("SELECT v FROM kv WHERE k = ?", key);
          ResultSet rows = query.executeQuery()) {
        return rows.next()
            ? new String(HexFormat.of().parseHex(rows.getString(1)), ISO_8859_1)
            : null;
      }
    }

    @Override
    public void putValue(String key, String value) throws SQLException {
      // The second table makes two inserts conflict even if the first row was deleted in between.
      if (upsertRow("kv", key, value)) {
        upsertRow("inserts", key, value);
      }
    }

    @Override
    public void deleteKey(String key) throws SQLException {
      // A DELETE that matches no row writes nothing, but the checker counts it as a write.
      if (executeUpdate("DELETE FROM kv WHERE k = ?", key) == 0) {
        throw new AbortedException("no row to delete");
      }
    }

    @Override
    public void commitTransaction() throws SQLException {
      endTransaction("COMMIT");
    }

    @Override
    public void rollBackTransaction() throws SQLException {
      if (isOpen) {
        endTransaction("ROLLBACK");
      }
    }

    private void endTransaction(String sql) throws SQLException {
      isOpen = false;
      idleConnections.push(connection);
      executeUpdate(sql);
    }

    /** Returns whether the row was inserted. */
    private boolean upsertRow(String table, String key, String value) throws SQLException {
      return executeUpdate("UPDATE " + table + " SET v = ? WHERE k = ?", value, key) == 0
          && executeUpdate("INSERT INTO " + table + " VALUES (?, ?)", value, key) > 0;
    }

    private int executeUpdate(String sql, String... parameters) throws SQLException {
      try (PreparedStatement statement = prepareStatement(sql, parameters)) {
        return statement.executeUpdate();
      } catch (SQLException error) {
        if (CONFLICT.matcher(error.toString()).find()) {
          throw new AbortedException("conflict");
        }
        throw error;
      }
    }

    private PreparedStatement prepareStatement(String sql, String... parameters)
        throws SQLException {
      PreparedStatement statement = connection.prepareStatement(sql);
      for (int index = 0; index < parameters.length; index++) {
        statement.setString(
            index + 1, HexFormat.of().formatHex(parameters[index].getBytes(ISO_8859_1)));
      }
      return statement;
    }
  }
}
