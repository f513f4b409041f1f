package isofarm.jdbc;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;

/** A prepared statement whose template has variables instead of parameter markers. */
final class NamedStatement implements AutoCloseable {
  private static final Pattern VARIABLE =
      Pattern.compile("\\$(key|value|start|end|expected|write_id)\\b");
  private static final AtomicInteger LAST_WRITE_ID = new AtomicInteger();

  private final PreparedStatement statement;
  private final List<String> variables;

  NamedStatement(Connection connection, String template) throws SQLException {
    variables = VARIABLE.matcher(template).results().map(match -> match.group(1)).toList();
    statement = connection.prepareStatement(VARIABLE.matcher(template).replaceAll("?"));
  }

  /**
   * Binds {@code first} to $key and $start, {@code second} to $value and $end, and {@code expected}
   * to $expected.
   */
  PreparedStatement bindParameters(String first, String second, String expected)
      throws SQLException {
    for (int index = 0; index < variables.size(); index++) {
      switch (variables.get(index)) {
        case "key", "start" -> statement.setString(index + 1, first);
        case "value", "end" -> statement.setString(index + 1, second);
        case "expected" -> statement.setString(index + 1, expected);
        default -> statement.setInt(index + 1, LAST_WRITE_ID.incrementAndGet());
      }
    }
    return statement;
  }

  boolean isClosed() throws SQLException {
    return statement.isClosed();
  }

  @Override
  public void close() throws SQLException {
    statement.close();
  }
}
