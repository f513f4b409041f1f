package isofarm.target.sql;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.target.sql.dialect.Dialect;
import isofarm.target.sql.dialect.Endpoint;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives one JDBC connection the semantics of a target-protocol session. Calls block.
 *
 * <p>Databases differ in whether an error ends the statement or the transaction, and some start a
 * new transaction with the next statement. So every error is followed by ROLLBACK, and data
 * statements are refused until the next BEGIN.
 */
final class SessionConnection implements AutoCloseable {
  /** Joins the values of several rows for one key, which the checker then reports as garbage. */
  private static final String ROW_SEPARATOR = " | ";

  private final Dialect dialect;
  private final StatementFormatter formatter;
  private final Connection connection;
  private final Statement statement;
  private final long sessionId;
  private boolean isInTransaction;

  SessionConnection(SqlDatabase database, Endpoint endpoint, StatementFormatter formatter)
      throws SQLException {
    dialect = database.dialect();
    this.formatter = formatter;
    connection = dialect.openConnection(endpoint, Duration.ZERO);
    try {
      statement = connection.createStatement();
      statement.setEscapeProcessing(false);
      statement.execute(String.join("; ", database.getSchema().sessionSetup()));
      try (ResultSet row = statement.executeQuery(dialect.getSessionIdQuery())) {
        row.next();
        sessionId = row.getLong(1);
      }
    } catch (SQLException e) {
      close();
      throw e;
    }
  }

  long getSessionId() {
    return sessionId;
  }

  Reply callRequest(Request request) {
    Verb verb = request.verb();
    String sql = formatter.formatSql(request);
    if (sql == null) {
      return new Reply.Failure("ERR unsupported " + verb + " request");
    }
    boolean needsTransaction = verb.isOperation() || verb == Verb.COMMIT;
    if (verb != Verb.ROLLBACK && needsTransaction != isInTransaction) {
      return new Reply.Failure(
          "ERR " + verb + (isInTransaction ? " inside" : " outside") + " a transaction");
    }
    try {
      if (verb.isRead()) {
        return queryRows(verb, sql);
      }
      statement.execute(sql);
      isInTransaction = verb == Verb.BEGIN || verb.isOperation();
      return Reply.OK;
    } catch (SQLException e) {
      return rollBackAfterError(e);
    }
  }

  private Reply queryRows(Verb verb, String sql) throws SQLException {
    List<String> columns = new ArrayList<>();
    try (ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        columns.add(dialect.readColumn(rows, 1));
        if (verb == Verb.SCAN) {
          columns.add(dialect.readColumn(rows, 2));
        }
      }
    }
    if (verb == Verb.SCAN) {
      return new Reply.Rows(List.copyOf(columns));
    }
    return columns.isEmpty() ? Reply.NIL : new Reply.Value(String.join(ROW_SEPARATOR, columns));
  }

  /** A ROLLBACK that fails tells a lost connection from every other error. */
  private Reply rollBackAfterError(SQLException error) {
    isInTransaction = false;
    try {
      statement.execute("ROLLBACK");
    } catch (SQLException e) {
      close();
      return Reply.CLOSED;
    }
    String code = dialect.isConflict(error) ? "ABORTED" : "ERR";
    return new Reply.Failure(code + " " + SqlErrors.describeError(error));
  }

  @Override
  public void close() {
    SqlErrors.closeQuietly(connection);
  }
}
