package isofarm.target.sql.dialect;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;

/** MySQL 8.0 and later. */
public final class MysqlDialect extends InnodbDialect {
  /**
   * The thread columns of data_lock_waits name the thread that created a lock object, which is not
   * its owner once a row has moved. A table lock is always created by its owner, so it maps a
   * transaction to a thread.
   *
   * <p>Deadlock detection is asynchronous, so the executor needs holders to see that an abort is
   * imminent. The detector follows only one of a waiter's holders, and a cycle through another can
   * last until that one ends. A holder is therefore named only if it is the only one.
   */
  private static final String WAITS_QUERY =
      """
      WITH owners AS (
        SELECT DISTINCT engine_transaction_id AS transaction_id, processlist_id
        FROM performance_schema.data_locks JOIN performance_schema.threads USING (thread_id)
        WHERE lock_type = 'TABLE')
      SELECT waiter.processlist_id,
        IF(COUNT(DISTINCT holder.processlist_id) = 1, MIN(holder.processlist_id), NULL)
      FROM performance_schema.data_lock_waits
      JOIN owners AS waiter ON waiter.transaction_id = requesting_engine_transaction_id
      JOIN owners AS holder ON holder.transaction_id = blocking_engine_transaction_id
      GROUP BY waiter.processlist_id""";

  @Override
  public List<LockWait> probeWaits(Connection connection, List<Long> sessionIds)
      throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(WAITS_QUERY)) {
      return LockWait.queryWaits(query);
    }
  }
}
