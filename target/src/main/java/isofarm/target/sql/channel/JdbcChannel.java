package isofarm.target.sql.channel;

import isofarm.target.DaemonThreadFactory;
import isofarm.target.Transport;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A channel that makes the blocking calls of a JDBC driver on a thread of its own. */
public final class JdbcChannel implements SqlChannel {
  private final Connection connection;
  private final Statement statement;
  private final Transport transport;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(new DaemonThreadFactory("sql-session"));
  private final AtomicReference<@Nullable SqlResult> result = new AtomicReference<>();

  /** Takes over {@code connection}. Each result wakes {@code transport}. */
  public JdbcChannel(Connection connection, Transport transport) throws SQLException {
    this.connection = connection;
    this.transport = transport;
    statement = connection.createStatement();
    statement.setEscapeProcessing(false);
  }

  @Override
  public void sendSql(String sql) {
    thread.execute(
        () -> {
          result.set(executeSql(sql));
          transport.wakeUp();
        });
  }

  private SqlResult executeSql(String sql) {
    try {
      return statement.execute(sql)
          ? new SqlResult(readCells(statement.getResultSet()), 0, null)
          : new SqlResult(List.of(), statement.getUpdateCount(), null);
    } catch (SQLException e) {
      return SqlResult.forError(e);
    } catch (RuntimeException e) {
      return SqlResult.forError(new SQLException("the JDBC driver failed: " + e, e));
    }
  }

  /** Returns the columns of all {@code rows}, and closes them. */
  public static List<String> readCells(ResultSet rows) throws SQLException {
    List<String> cells = new ArrayList<>();
    try (rows) {
      int columnCount = rows.getMetaData().getColumnCount();
      while (rows.next()) {
        for (int column = 1; column <= columnCount; column++) {
          cells.add(Objects.requireNonNullElse(rows.getString(column), ""));
        }
      }
    }
    return List.copyOf(cells);
  }

  @Override
  public @Nullable SqlResult pollResult() {
    return result.getAndSet(null);
  }

  @Override
  public void disconnect(Duration timeout) throws InterruptedException {
    close();
    var unused = thread.awaitTermination(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Closes the connection once its outstanding call has returned. Does not wait for that. */
  @Override
  public void close() {
    if (!thread.isShutdown()) {
      var unused =
          thread.submit(
              () -> {
                connection.close();
                return true;
              });
      thread.shutdown();
    }
  }
}
