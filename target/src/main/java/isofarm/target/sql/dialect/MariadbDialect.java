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

  /** The number of waits that have passed their deadlock check. */
  private static final String CHECKED_COUNT_QUERY =
      "SHOW STATUS LIKE 'Innodb_row_lock_current_waits'";

  /**
   * A statement is listed as waiting before its thread checks for a deadlock. So two or more
   * sessions are all reported as waiting only if each has passed that check, and the monitor still
   * lists them afterwards: a check can abort another waiter.
   */
  @Override
  public List<LockWait> probeWaits(Connection connection, List<Long> sessionIds)
      throws SQLException {
    List<LockWait> waits = queryWaits(connection);
    if (sessionIds.size() < 2
        || !waits.stream().map(LockWait::waiterId).toList().containsAll(sessionIds)) {
      return waits;
    }
    return queryCheckedCount(connection) < sessionIds.size() ? List.of() : queryWaits(connection);
  }

  private static long queryCheckedCount(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(CHECKED_COUNT_QUERY)) {
      return rows.next() ? rows.getLong("Value") : 0;
    }
  }

  /**
   * Parses the InnoDB monitor, which names no holders. The lock tables of information_schema are a
   * cache that is refreshed only after 100 ms without a read, so polling them never sees a change.
   */
  private static List<LockWait> queryWaits(Connection connection) throws SQLException {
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
