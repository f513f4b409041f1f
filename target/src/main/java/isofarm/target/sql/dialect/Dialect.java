package isofarm.target.sql.dialect;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import isofarm.config.IsolationLevel;
import isofarm.history.step.Verb;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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

  /** Returns a literal for a byte string that has one byte in each character. */
  String formatLiteral(String bytes);

  /** Returns a key or a value with one byte in each character. */
  default String readColumn(ResultSet row, int columnIndex) throws SQLException {
    return new String(row.getBytes(columnIndex), ISO_8859_1);
  }

  String formatBegin(IsolationLevel level);

  /**
   * Returns the equivalent statement forms of {@code verb}, which is PUT or APPEND, as templates
   * with {@code $table}, {@code $key}, {@code $value} and {@code $hash}, a 60-bit hash of the key.
   * Each form either writes the key or fails. Forms that need a newer server come last, so that an
   * index has one meaning in all versions.
   */
  List<String> listWriteForms(Verb verb, int majorVersion);

  /** Returns the statement template of each maintenance task, by name. */
  default Map<String, String> listTasks(int majorVersion) {
    return Map.of();
  }

  /** Returns a query for the number by which {@link #probeWaits} names the querying session. */
  String getSessionIdQuery();

  /** Returns the lock waits of this moment, including at least those of {@code sessionIds}. */
  List<LockWait> probeWaits(Connection connection, List<Long> sessionIds) throws SQLException;

  /** Returns a statement that aborts a blocked one, or null if the server resolves deadlocks. */
  default @Nullable String formatCancel(long sessionId) {
    return null;
  }

  /** Returns a statement that ends another session, even while that one is blocked. */
  String formatTerminate(long sessionId);

  /** Returns whether {@code error} is a refusal caused by a concurrent transaction. */
  boolean isConflict(SQLException error);
}
