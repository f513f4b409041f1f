package isofarm.target.sql.dialect;

import isofarm.history.step.Verb;
import java.util.List;
import java.util.Map;

/** The statements of MySQL and MariaDB. */
final class InnodbCatalog {
  private static final String SHARE_MODE = " LOCK IN SHARE MODE";

  static final SqlCatalog CATALOG =
      new SqlCatalog(
          Map.of(
              Verb.GET,
              List.of(SqlText.GET, SqlText.JOINED_GET),
              Verb.GETFORUPDATE,
              List.of(SqlText.GET + " FOR UPDATE", SqlText.GET + SHARE_MODE),
              Verb.SCAN,
              List.of(SqlText.SCAN, SqlText.BACKWARD_SCAN, SqlText.SCAN + SHARE_MODE),
              Verb.PUT,
              listWriteVariants(Verb.PUT),
              Verb.APPEND,
              listWriteVariants(Verb.APPEND),
              // Only the multiple-table syntax takes an index hint.
              Verb.DELETE,
              List.of(SqlText.DELETE, "DELETE $table FROM $table$hint WHERE $match"),
              Verb.DELETERANGE,
              List.of(SqlText.RANGE_DELETE, "DELETE $table FROM $table$hint WHERE $range"),
              Verb.PUTIF,
              List.of(SqlText.formatConditionalUpdate("v = $value"))),
          List.of(
              AccessPath.DEFAULT,
              AccessPath.RANGE,
              AccessPath.forExpression("sequential-scan", "CONCAT(k)"),
              AccessPath.forExpression("secondary-index", "k").withHint("IGNORE INDEX (PRIMARY)"),
              AccessPath.forExpression("unique-index", "k").withHint("IGNORE INDEX (PRIMARY)")),
          Map.of(),
          Map.of(
              "secondary-index", "ALTER TABLE $table ADD INDEX$index (k, v(64))",
              "unique-index", "ALTER TABLE $table ADD UNIQUE$index (k DESC)"),
          Map.of("rebuild-table", "ALTER TABLE $table FORCE, ALGORITHM = INPLACE, LOCK = NONE"));

  private InnodbCatalog() {}

  private static List<String> listWriteVariants(Verb verb) {
    String newValue = verb == Verb.APPEND ? "CONCAT(v, $value)" : "$value";
    String insert = "INSERT INTO $table VALUES ($key, $value)";
    String upsert = insert + " ON DUPLICATE KEY UPDATE v = " + newValue;
    String updateOrInsert =
        "UPDATE $table$hint SET v = "
            + newValue
            + " WHERE $match;"
            + " INSERT INTO $table SELECT $key, $value FROM DUAL WHERE ROW_COUNT() = 0";
    return verb == Verb.APPEND
        ? List.of(
            upsert,
            updateOrInsert,
            upsert,
            SqlText.formatRolledBack(SqlText.DELETE) + "; " + upsert)
        : List.of(
            upsert,
            updateOrInsert,
            // REPLACE skips an equal row and yet counts it, so another value is written first.
            "REPLACE INTO $table VALUES ($key, CONCAT($value, '?')), ($key, $value)",
            SqlText.DELETE + "; " + insert);
  }
}
