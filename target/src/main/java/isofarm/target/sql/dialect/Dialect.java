package isofarm.target.sql.dialect;

import isofarm.config.IsolationLevel;
import isofarm.shim.Feature;
import isofarm.target.Transport;
import isofarm.target.sql.channel.SqlChannel;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What differs between SQL databases once they run. Implementations are stateless. */
public interface Dialect {
  /**
   * Opens a connection in auto-commit mode that accepts several statements in one text.
   *
   * @param timeout the limit on each wait for the server; zero means no limit
   */
  Connection openConnection(Endpoint endpoint, Duration timeout) throws SQLException;

  /** Returns whether {@link #probeWaits} works under the settings of the connected server. */
  default boolean supportsWaitProbe(Connection connection) throws SQLException {
    return true;
  }

  /** Returns whether an update to a row's current value writes nothing, and counts no row. */
  default boolean skipsEqualValues() {
    return false;
  }

  default boolean supportsReadOnly() {
    return true;
  }

  /** Returns whether the connected server has PostgreSQL's PREPARE TRANSACTION enabled. */
  default boolean supportsPrepare(Connection connection) throws SQLException {
    return false;
  }

  /** Returns a literal for a byte string that has one byte in each character. */
  String formatLiteral(String bytes);

  /** Returns a channel on the session connection that the calling thread has just opened. */
  SqlChannel openChannel(Connection connection, Transport transport) throws SQLException;

  /** Returns the equivalent statements that start a transaction; as many for all arguments. */
  List<String> listBeginVariants(IsolationLevel level, boolean isReadOnly);

  SqlCatalog createCatalog(int majorVersion);

  /** Returns a query for the number by which {@link #probeWaits} names the querying session. */
  String getSessionIdQuery();

  /** Returns the lock waits of this moment, including at least those of {@code sessionIds}. */
  List<LockWait> probeWaits(Connection connection, List<Long> sessionIds) throws SQLException;

  /** Returns the waits that only a schema change causes, if {@link #probeWaits} omits them. */
  default List<LockWait> probeSchemaWaits(Connection connection) throws SQLException {
    return List.of();
  }

  /** Returns a statement that aborts a blocked one, or null if the server resolves deadlocks. */
  default @Nullable String formatCancel(long sessionId) {
    return null;
  }

  /** Returns a statement that ends another session, even while that one is blocked. */
  String formatTerminate(long sessionId);

  /** Returns the clause, with a leading space, that ends a query after {@code rowCount} rows. */
  default String formatLimit(int rowCount) {
    return " LIMIT " + rowCount;
  }

  default String formatDropIndex(String indexName) {
    return "DROP INDEX IF EXISTS " + indexName;
  }

  /** Returns whether {@code error} is a refusal caused by a concurrent transaction. */
  boolean isConflict(SQLException error);

  /** Returns the features that have SQL statements, but do not work on this server. */
  default Set<Feature> listUnsupportedFeatures() {
    return Set.of();
  }
}
