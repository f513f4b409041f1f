package isofarm.target.sql.dialect;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;

/** MySQL. */
public final class MysqlDialect extends InnodbDialect {
  /**
   * The thread columns of data_lock_waits name the thread that created a lock object, which is not
   * always its owner. A table lock is always created by its owner, so it maps a transaction to a
   * thread.
   */
  private static final String WAITS_QUERY =
      """
      WITH owners AS (
        SELECT DISTINCT engine_transaction_id AS transaction_id, processlist_id
        FROM performance_schema.data_locks JOIN performance_schema.threads USING (thread_id)
        WHERE lock_type = 'TABLE')
      SELECT DISTINCT waiter.processlist_id, holder.processlist_id
      FROM performance_schema.data_lock_waits
      JOIN owners AS waiter ON waiter.transaction_id = requesting_engine_transaction_id
      JOIN owners AS holder ON holder.transaction_id = blocking_engine_transaction_id""";

  /** The number of waiters that the deadlock detector's latest pass examined. */
  private static final String EXAMINED_COUNT_QUERY =
      "SELECT count FROM information_schema.innodb_metrics WHERE name = 'lock_threads_waiting'";

  @Override
  public boolean supportsWaitProbe(Connection connection) throws SQLException {
    return isSettingEnabled(connection, "performance_schema");
  }

  /**
   * Deadlock detection is asynchronous, so the executor needs holders to see that an abort is
   * imminent. The detector follows only one of a waiter's holders, however, and a cycle through
   * another one can last. Once it has examined every waiter, such ambiguous holders are withheld.
   */
  @Override
  public List<LockWait> probeWaits(Connection connection, List<Long> sessionIds)
      throws SQLException {
    List<LockWait> waits = queryWaits(connection);
    if (countHoldersByWaiter(waits).size() == waits.size()) {
      return waits;
    }
    long examinedCount = queryExaminedCount(connection);
    // The pass may have aborted a victim since the first query.
    waits = queryWaits(connection);
    Map<Long, Long> holderCounts = countHoldersByWaiter(waits);
    if (examinedCount < holderCounts.size()) {
      return waits;
    }
    return waits.stream()
        .map(
            wait ->
                holderCounts.getOrDefault(wait.waiterId(), 0L) == 1
                    ? wait
                    : new LockWait(wait.waiterId(), LockWait.UNKNOWN_HOLDER))
        .toList();
  }

  private static Map<Long, Long> countHoldersByWaiter(List<LockWait> waits) {
    return waits.stream().collect(groupingBy(LockWait::waiterId, counting()));
  }

  private static List<LockWait> queryWaits(Connection connection) throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(WAITS_QUERY)) {
      return LockWait.queryWaits(query);
    }
  }

  private static long queryExaminedCount(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(EXAMINED_COUNT_QUERY)) {
      return rows.next() ? rows.getLong(1) : 0;
    }
  }
}
