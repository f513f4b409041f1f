package isofarm.target.sql.dialect;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.regex.Pattern;

/** MariaDB. */
public final class MariadbDialect extends InnodbDialect {
  /** The report of the latest deadlock, which also has LOCK WAIT lines, precedes this heading. */
  private static final String TRANSACTIONS_HEADING = "\nLIST OF TRANSACTIONS FOR EACH SESSION:";

  private static final Pattern WAITER =
      Pattern.compile("\nLOCK WAIT [^\n]*\nMariaDB thread id (\\d+),");

  /**
   * Parses the InnoDB monitor, which names no holders. The lock tables of information_schema are a
   * cache that is refreshed only after 100 ms without a read, so polling them never sees a change.
   */
  @Override
  public List<LockWait> probeWaits(Connection connection, List<Long> sessionIds)
      throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SHOW ENGINE INNODB STATUS")) {
      String status = rows.next() ? rows.getString("Status") : "";
      int start = status.indexOf(TRANSACTIONS_HEADING);
      return WAITER
          .matcher(status)
          .region(start < 0 ? status.length() : start, status.length())
          .results()
          .map(match -> new LockWait(Long.parseLong(match.group(1)), LockWait.UNKNOWN_HOLDER))
          .toList();
    }
  }
}
