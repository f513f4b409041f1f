package isofarm.target.sql.dialect;

import isofarm.config.IsolationLevel;
import java.util.function.IntFunction;

/** Fragments of SQL that several dialects share. */
final class SqlText {
  static final String GET = "SELECT v FROM $table$hint WHERE $match";
  static final String JOINED_GET =
      "SELECT t.v FROM (SELECT k FROM $table$hint WHERE $match) AS s JOIN $table AS t ON t.k = s.k";
  private static final String ORDERED_RANGE =
      "SELECT k, v FROM $table$hint WHERE $range ORDER BY k";
  static final String SCAN = ORDERED_RANGE + "$order";

  /** The limit keeps the planner from dropping the inner order. */
  static final String BACKWARD_SCAN =
      "SELECT k, v FROM (" + ORDERED_RANGE + " DESC LIMIT 1000000000) AS s ORDER BY k$order";

  static final String DELETE = "DELETE FROM $table WHERE $match";
  static final String SUBQUERY_DELETE =
      "DELETE FROM $table WHERE k IN (SELECT k FROM $table WHERE $match)";

  static final String RANGE_DELETE = "DELETE FROM $table WHERE $range";

  private SqlText() {}

  /** Returns the update that applies {@code assignments} if the row has the expected value. */
  static String formatConditionalUpdate(String assignments) {
    return "UPDATE $table$hint SET " + assignments + " WHERE $match AND v = $expected";
  }

  /** Returns statements that run {@code statement} and undo its writes. */
  static String formatRolledBack(String statement) {
    return "SAVEPOINT s; " + statement + "; ROLLBACK TO SAVEPOINT s; RELEASE SAVEPOINT s";
  }

  /** Returns the standard's upsert, which sets {@code newValue} or inserts {@code newRow}. */
  static String formatMerge(String newValue, String newRow) {
    return "MERGE INTO $table t USING (VALUES (1)) AS s (n) ON $match"
        + " WHEN MATCHED THEN UPDATE SET v = "
        + newValue
        + " WHEN NOT MATCHED THEN INSERT VALUES ("
        + newRow
        + ")";
  }

  /** Returns the standard's name for {@code level}; snapshot isolation is REPEATABLE READ. */
  static String formatLevel(IsolationLevel level) {
    return switch (level) {
      case READ_COMMITTED -> "READ COMMITTED";
      case REPEATABLE_READ, SNAPSHOT_ISOLATION -> "REPEATABLE READ";
      case SERIALIZABLE -> "SERIALIZABLE";
    };
  }

  /** Returns whether every character may stand for itself between single quotes. */
  static boolean isPlain(String bytes) {
    for (int index = 0; index < bytes.length(); index++) {
      if (!isPlain(bytes.charAt(index))) {
        return false;
      }
    }
    return true;
  }

  /** A closing brace would end a step in an isolationtester spec. */
  private static boolean isPlain(char character) {
    return character >= ' '
        && character <= '~'
        && character != '\''
        && character != '\\'
        && character != '}';
  }

  /** Returns {@code bytes} in single quotes, with {@code escaper} applied to what is not plain. */
  static String quoteBytes(String bytes, IntFunction<String> escaper) {
    StringBuilder literal = new StringBuilder(bytes.length() + 2).append('\'');
    for (int index = 0; index < bytes.length(); index++) {
      char character = bytes.charAt(index);
      if (isPlain(character)) {
        literal.append(character);
      } else {
        literal.append(escaper.apply(character));
      }
    }
    return literal.append('\'').toString();
  }
}
