package isofarm.target.sql.dialect;

import isofarm.history.step.Verb;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** PostgreSQL's statements. */
final class PostgresqlCatalog {
  private static final int FIRST_VERSION_WITH_VACUUM_OPTIONS = 12;
  private static final int FIRST_VERSION_WITH_CONCURRENT_REINDEX = 12;
  private static final int FIRST_VERSION_WITH_MERGE = 15;
  private static final int FIRST_VERSION_WITH_DEBUG_PARALLEL_QUERY = 16;

  private static final String REBUILD = "VACUUM FULL $table";

  /** Each index has an expression of its own, so that only its path uses it. */
  private static final Map<String, String> INDEXES =
      Map.of(
          "secondary-index", formatIndex("(substr(k, 1) DESC) WITH (fillfactor = 10)"),
          "covering-index", formatIndex("(substr(k, 0)) INCLUDE (k, v)"),
          "hash-index", formatIndex("USING hash (md5(k))"),
          "gin-index", formatIndex("USING gin ((ARRAY[k])) WITH (fastupdate = off)"),
          "gin-pending-index",
              formatIndex("USING gin ((ARRAY[k, k])) WITH (gin_pending_list_limit = 64)"),
          "gist-index", formatIndex("USING gist (point(hashtext(md5(k)), 0))"));

  private PostgresqlCatalog() {}

  static SqlCatalog createCatalog(int majorVersion) {
    boolean hasMerge = majorVersion >= FIRST_VERSION_WITH_MERGE;
    return new SqlCatalog(
        Map.of(
            Verb.GET,
            listReadVariants(
                SqlText.GET,
                SqlText.JOINED_GET,
                "SELECT v FROM $table WHERE ctid = ANY (ARRAY(SELECT ctid FROM $table WHERE $match))"),
            Verb.GETFORUPDATE,
            Stream.of("UPDATE", "SHARE", "NO KEY UPDATE", "KEY SHARE")
                .map(mode -> SqlText.GET + " FOR " + mode)
                .toList(),
            Verb.SCAN,
            listReadVariants(
                SqlText.SCAN,
                SqlText.BACKWARD_SCAN,
                "SELECT k, v FROM (SELECT k FROM $table WHERE $range) AS s JOIN $table USING (k) ORDER BY k$order"),
            Verb.PUT,
            listWriteVariants(Verb.PUT, hasMerge),
            Verb.APPEND,
            listWriteVariants(Verb.APPEND, hasMerge),
            Verb.DELETE,
            List.of(
                SqlText.DELETE,
                SqlText.SUBQUERY_DELETE,
                hasMerge
                    ? "MERGE INTO $table USING (VALUES (1)) AS s (n) ON $match WHEN MATCHED THEN DELETE"
                    : SqlText.DELETE,
                formatSubtransaction(SqlText.DELETE)),
            Verb.DELETERANGE,
            List.of(SqlText.RANGE_DELETE, formatSubtransaction(SqlText.RANGE_DELETE)),
            Verb.PUTIF,
            List.of(SqlText.formatConditionalUpdate("v = $value"))),
        listPaths(majorVersion),
        // Truncation would retry a table lock for 5 seconds without being listed as a waiter.
        majorVersion >= FIRST_VERSION_WITH_VACUUM_OPTIONS
            ? Map.of("vacuum", "VACUUM (TRUNCATE false) $table")
            : Map.of(),
        INDEXES,
        // The forms of ALTER TABLE that rewrite it are documented to hide rows from older
        // snapshots.
        majorVersion >= FIRST_VERSION_WITH_CONCURRENT_REINDEX
            ? Map.of("reindex", "REINDEX TABLE CONCURRENTLY $table", "rebuild-table", REBUILD)
            : Map.of("rebuild-table", REBUILD));
  }

  private static List<String> listReadVariants(String query, String second, String third) {
    return List.of(
        query,
        second,
        third,
        "DECLARE c CURSOR FOR " + query + "; FETCH ALL c; CLOSE c",
        SqlText.formatRolledBack(query));
  }

  private static List<String> listWriteVariants(Verb verb, boolean hasMerge) {
    String oldValue = verb == Verb.APPEND ? "t.v || " : "";
    String upsert =
        "INSERT INTO $table AS t VALUES ($key, $value) ON CONFLICT (k) DO UPDATE SET v = "
            + oldValue
            + "EXCLUDED.v";
    String updateOrInsert =
        "WITH updated AS (UPDATE $table AS t SET v = "
            + oldValue
            + "$value WHERE $match RETURNING k)"
            + " INSERT INTO $table SELECT $key, $value WHERE NOT EXISTS (TABLE updated)";
    return List.of(
        upsert,
        updateOrInsert,
        hasMerge ? SqlText.formatMerge(oldValue + "$value", "$key, $value") : upsert,
        formatSubtransaction(updateOrInsert),
        SqlText.formatRolledBack(SqlText.DELETE) + "; " + upsert,
        verb == Verb.PUT
            ? SqlText.DELETE + "; INSERT INTO $table VALUES ($key, $value)"
            : formatSubtransaction(upsert));
  }

  private static String formatSubtransaction(String statement) {
    return "SAVEPOINT s; " + statement + "; RELEASE s";
  }

  private static String formatIndex(String definition) {
    return "CREATE INDEX$index ON $table " + definition;
  }

  private static List<AccessPath> listPaths(int majorVersion) {
    String indexScan = formatSettings("off", "enable_seqscan");
    AccessPath indexed = AccessPath.DEFAULT.withWrapper(indexScan);
    return List.of(
        AccessPath.DEFAULT,
        AccessPath.RANGE,
        AccessPath.forExpression("sequential-scan", "k || ''"),
        AccessPath.forExpression("secondary-index", "substr(k, 1)").withWrapper(indexScan),
        AccessPath.forExpression("covering-index", "substr(k, 0)")
            .withWrapper(formatSettings("off", "enable_seqscan", "enable_bitmapscan")),
        AccessPath.forExpression("bitmap-scan", "k")
            .withWrapper(formatSettings("off", "enable_seqscan", "enable_indexscan")),
        indexed.withMatch("array-scan", "k IN ($key, $key)"),
        indexed.withMatch("hash-index", "md5(k) = md5($key::bytea)"),
        indexed.withMatch("gin-index", "ARRAY[k] @> ARRAY[$key::bytea]"),
        indexed.withMatch("gin-pending-index", "ARRAY[k, k] @> ARRAY[$key::bytea]"),
        indexed.withMatch(
            "gist-index",
            "point(hashtext(md5(k)), 0) ~= point(hashtext(md5($key::bytea)), 0) AND k || '' = $key"),
        // A parallel worker costs as much as 40 statements, so only a few variants start one.
        AccessPath.forExpression("parallel-scan", "k")
            .withRequiredText(" JOIN ")
            .withWrapper(
                formatSettings(
                    "on",
                    majorVersion >= FIRST_VERSION_WITH_DEBUG_PARALLEL_QUERY
                        ? "debug_parallel_query"
                        : "force_parallel_mode")));
  }

  /**
   * Returns a wrapper that gives the settings {@code names} the {@code value} for one statement.
   */
  private static String formatSettings(String value, String... names) {
    String wrapper = "$statement";
    for (String name : names) {
      wrapper = "SET LOCAL %s = %s; %s; RESET %1$s".formatted(name, value, wrapper);
    }
    return wrapper;
  }
}
