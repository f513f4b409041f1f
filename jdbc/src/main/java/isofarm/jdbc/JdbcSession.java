package isofarm.jdbc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import isofarm.shim.AbortedException;
import isofarm.shim.Command;
import isofarm.shim.ConnectionLostException;
import isofarm.shim.Transaction;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The successive transactions of one connection. Keys are stored in hexadecimal, which sorts and
 * compares bytewise under any collation and padding rule.
 */
final class JdbcSession implements Transaction {
  static final Map<String, Integer> LEVELS =
      Map.of(
          "read-committed", Connection.TRANSACTION_READ_COMMITTED,
          "repeatable-read", Connection.TRANSACTION_REPEATABLE_READ,
          "snapshot-isolation", Connection.TRANSACTION_REPEATABLE_READ,
          "serializable", Connection.TRANSACTION_SERIALIZABLE);
  static final List<String> STATEMENT_NAMES =
      List.of(
          "get",
          "get_for_update",
          "scan",
          "update",
          "append",
          "insert",
          "delete",
          "scan_reverse",
          "delete_range",
          "update_if");
  private static final HexFormat HEX = HexFormat.of();

  private final Connection connection;
  private final JdbcOptions options;

  /** Derby also waits for locks while it prepares a statement, which cannot be cancelled yet. */
  private final boolean needsInterrupt;

  private final Map<String, NamedStatement> statements = new HashMap<>();
  private String level = "";
  private volatile boolean isCommitting;
  private volatile boolean isVictim;
  private volatile @Nullable PreparedStatement latestStatement;

  JdbcSession(Connection connection, JdbcOptions options, boolean needsInterrupt)
      throws SQLException {
    this.needsInterrupt = needsInterrupt;
    this.connection = connection;
    this.options = options;

    connection.setAutoCommit(false);
  }

  void beginTransaction(String newLevel) throws SQLException {
    isCommitting = false;
    isVictim = false;
    if (!newLevel.equals(level)) {
      try {
        connection.setTransactionIsolation(requireNonNull(LEVELS.get(newLevel)));
      } catch (SQLException e) {
        checkConnection(e);
        throw e;
      }
      level = newLevel;
    }
  }

  @Override
  public byte @Nullable [] getValue(byte[] key) throws SQLException {
    return queryValue("get", key);
  }

  @Override
  public byte @Nullable [] getValueForUpdate(byte[] key) throws SQLException {
    return queryValue("get_for_update", key);
  }

  /** Joins the values of several rows, which the checker then reports as garbage. */
  private byte @Nullable [] queryValue(String name, byte[] key) throws SQLException {
    List<String> values = queryCells(options.getStatement(name), key, "", 1);
    return values.isEmpty() ? null : String.join(" | ", values).getBytes(ISO_8859_1);
  }

  @Override
  public void scanRange(byte[] start, byte[] end, BiConsumer<byte[], byte[]> rows)
      throws SQLException {
    scanRange(start, end, false, Command.NO_LIMIT, rows);
  }

  @Override
  public void scanRange(
      byte[] start, byte[] end, boolean isReverse, int limit, BiConsumer<byte[], byte[]> rows)
      throws SQLException {
    String limitClause =
        limit == Command.NO_LIMIT
            ? ""
            : " " + options.getStatement("limit_clause").replace("$limit", Integer.toString(limit));
    List<String> cells =
        queryCells(
            options.getStatement(isReverse ? "scan_reverse" : "scan") + limitClause,
            start,
            HEX.formatHex(end),
            2);
    for (int index = 0; index < cells.size(); index += 2) {
      rows.accept(HEX.parseHex(cells.get(index)), cells.get(index + 1).getBytes(ISO_8859_1));
    }
  }

  @Override
  public void putValue(byte[] key, byte[] value) throws SQLException {
    updateOrInsert("update", key, new String(value, ISO_8859_1));
  }

  @Override
  public void appendValue(byte[] key, byte[] suffix) throws SQLException {
    updateOrInsert("append", key, new String(suffix, ISO_8859_1));
  }

  private void updateOrInsert(String name, byte[] key, String value) throws SQLException {
    if (updateRows(name, key, value) == 0) {
      updateRows("insert", key, value);
    }
  }

  @Override
  public boolean deleteKey(byte[] key) throws SQLException {
    return updateRows("delete", key, "") > 0;
  }

  @Override
  public void deleteRange(byte[] start, byte[] end) throws SQLException {
    updateRows("delete_range", start, HEX.formatHex(end));
  }

  @Override
  public boolean putIfEqual(byte[] key, byte[] expectedValue, byte[] value) throws SQLException {
    return executeUpdate(
            options.getStatement("update_if"),
            key,
            new String(value, ISO_8859_1),
            new String(expectedValue, ISO_8859_1))
        > 0;
  }

  @Override
  public void setSavepoint(String name) throws SQLException {
    executeSavepointStatement("savepoint", name);
  }

  @Override
  public void rollBackToSavepoint(String name) throws SQLException {
    executeSavepointStatement("rollback_to", name);
  }

  /** An identifier cannot be a parameter, so {@code savepointName} is inserted in hexadecimal. */
  private void executeSavepointStatement(String statementName, String savepointName)
      throws SQLException {
    String identifier = "s" + HEX.formatHex(savepointName.getBytes(ISO_8859_1));
    executeUpdate(
        options.getStatement(statementName).replace("$name", identifier), new byte[0], "", "");
  }

  @Override
  public void commitTransaction() throws SQLException {
    isCommitting = true;
    try {
      connection.commit();
    } catch (SQLException e) {
      throw translateError(e);
    }
  }

  /** After a failed rollback the driver's state is unknown, and it may commit by itself. */
  @Override
  public void rollBackTransaction() {
    try {
      connection.rollback();

    } catch (SQLException e) {
      closeConnection();
    }
  }

  /** A cancelled commit would have an unknown outcome. */
  @Override
  public void resolveDeadlock(Thread thread) {
    if (!isCommitting && !isVictim) {
      isVictim = true;
      cancelStatement(thread);
    }
  }

  /**
   * An interrupt closes the file channel that an embedded engine is writing to, and so its
   * database.
   */
  @Override
  public void cancelStatement(Thread thread) {
    PreparedStatement statement = latestStatement;
    try {
      if (needsInterrupt && !isCommitting) {
        thread.interrupt();
      } else if (statement != null && !isCommitting) {
        statement.cancel();
      }
    } catch (SQLFeatureNotSupportedException e) {
      thread.interrupt(); // The driver has no other way to end a lock wait.
    } catch (SQLException e) {
      System.err.println("cannot cancel a statement: " + e.getMessage());
    }
  }

  /** Runs the statements of {@code name} outside a transaction. */
  void executeScript(String name) throws SQLException {
    try {
      connection.setAutoCommit(true);
      options.executeScript(connection, name);
      connection.setAutoCommit(false);
    } catch (SQLException e) {
      checkConnection(e);
      closeConnection();
      throw e;
    }
  }

  boolean isClosed() throws SQLException {
    return connection.isClosed();
  }

  void closeConnection() {
    try {
      connection.close();
    } catch (SQLException e) {
      throw new IllegalStateException("cannot close a connection: " + e.getMessage(), e);
    }
  }

  private int updateRows(String name, byte[] key, String value) throws SQLException {
    return executeUpdate(options.getStatement(name), key, value, "");
  }

  private int executeUpdate(String template, byte[] key, String value, String expected)
      throws SQLException {
    try {
      return bindStatement(template, key, value, expected).executeUpdate();
    } catch (SQLException e) {
      throw translateError(e);
    }
  }

  private List<String> queryCells(String template, byte[] key, String end, int columnCount)
      throws SQLException {
    List<String> cells = new ArrayList<>();
    try (ResultSet rows = bindStatement(template, key, end, "").executeQuery()) {
      while (rows.next()) {
        for (int column = 1; column <= columnCount; column++) {
          // Some databases store an empty string as NULL.
          cells.add(Objects.requireNonNullElse(rows.getString(column), ""));
        }
      }
    } catch (SQLException e) {
      throw translateError(e);
    }
    return cells;
  }

  private PreparedStatement bindStatement(
      String template, byte[] key, String second, String expected) throws SQLException {
    NamedStatement statement = statements.get(template);
    // DuckDB closes a statement that fails.
    if (statement == null || statement.isClosed()) {
      statement = new NamedStatement(connection, template);
      statements.put(template, statement);
    }
    PreparedStatement bound = statement.bindParameters(HEX.formatHex(key), second, expected);
    latestStatement = bound;
    return bound;
  }

  /**
   * Throws {@link AbortedException} for a conflict and {@link ConnectionLostException} for a lost
   * connection, and returns any other {@code error}.
   */
  private SQLException translateError(SQLException error) throws SQLException {
    String reason = isVictim && !isCommitting ? "deadlock victim" : options.findAbortReason(error);
    if (reason != null) {
      throw new AbortedException(reason);
    }
    checkConnection(error);
    return error;
  }

  /**
   * A server may close a connection, as at an idle timeout. An embedded engine has no reason to.
   */
  private void checkConnection(SQLException error) throws SQLException {
    if (!options.isEmbedded() && !connection.isValid(0)) {
      throw new ConnectionLostException(error);
    }
  }
}
