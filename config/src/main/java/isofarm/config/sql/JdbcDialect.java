package isofarm.config.sql;

import isofarm.config.FaultType;
import isofarm.config.JdbcSpec;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The SQL of a JDBC target: the standard's, then what known engines need, then the campaign's.
 *
 * @param statements the templates by name; an empty one turns its feature off
 * @param abortErrors a regular expression for the SQLSTATE and message of a conflict
 * @param properties the defaults of the connection properties
 */
public record JdbcDialect(
    Map<String, String> statements,
    String abortErrors,
    List<String> javaOptions,
    Map<String, String> properties) {
  /** Some engines skip an update that changes nothing, so write_id makes equal values differ. */
  private static final String CREATE =
      "CREATE TABLE isofarm_kv (k VARCHAR(1024) PRIMARY KEY, v %s, write_id INTEGER)";

  private static final Map<String, String> STANDARD_STATEMENTS =
      Map.of(
          "create", CREATE.formatted("VARCHAR(1000000)"),
          "get", "SELECT v FROM isofarm_kv WHERE k = $key",
          "scan", "SELECT k, v FROM isofarm_kv WHERE k >= $start AND k < $end ORDER BY k",
          "update", "UPDATE isofarm_kv SET v = $value, write_id = $write_id WHERE k = $key",
          "append", "UPDATE isofarm_kv SET v = v || $value, write_id = $write_id WHERE k = $key",
          "insert", "INSERT INTO isofarm_kv VALUES ($key, $value, $write_id)",
          "delete", "DELETE FROM isofarm_kv WHERE k = $key",
          "reset", "DELETE FROM isofarm_kv");

  /**
   * Transaction rollback, and unique violation. 40003 is an unknown outcome, and Derby's 40X.. are
   * internal errors, except for its lock timeouts.
   */
  private static final String STANDARD_ABORT_ERRORS = "^(40(?!003|X[^L])...|23505)";

  public static JdbcDialect forSpec(JdbcSpec spec) {
    return forSpec(spec, List.of());
  }

  /** Returns the SQL of a target whose commits must survive {@code faults}. */
  public static JdbcDialect forSpec(JdbcSpec spec, List<FaultType> faults) {
    // By default, HSQLDB and H2 acknowledge a commit half a second before they write it.
    boolean isDurable = faults.stream().anyMatch(fault -> fault != FaultType.PAUSE);
    Map<String, String> statements = new TreeMap<>(STANDARD_STATEMENTS);
    Map<String, String> engineSettings = new TreeMap<>();
    String abortErrors = STANDARD_ABORT_ERRORS;
    List<String> javaOptions = List.of();
    Map<String, String> properties = Map.of();
    switch (spec.url().split(":", 3)[1]) {
      case "derby" -> {
        // By default Derby looks for a deadlock after 20 s, and ends a lock wait after 60 s.
        statements.put(
            "create",
            CREATE.formatted("CLOB(1M)")
                + "; CALL SYSCS_UTIL.SYSCS_SET_DATABASE_PROPERTY('derby.locks.deadlockTimeout', '0')"
                + "; CALL SYSCS_UTIL.SYSCS_SET_DATABASE_PROPERTY('derby.locks.waitTimeout', '-1')");
        statements.put("get_for_update", STANDARD_STATEMENTS.get("get") + " FOR UPDATE");
        // The statistics thread takes locks at times that no schedule records.
        javaOptions =
            List.of(
                "-Dderby.system.home={data_dir}",
                "-Dderby.storage.indexStats.auto=false",
                // Otherwise each interrupt logs all threads.
                "-Dderby.stream.error.logSeverityLevel=50000");
      }
      case "hsqldb" -> {
        // An interrupt is what cancels the blocked statement of a disconnected client.
        engineSettings.put(
            "create",
            "SET DATABASE TRANSACTION ROLLBACK ON INTERRUPT TRUE"
                + (isDurable ? "; SET FILES WRITE DELAY FALSE" : ""));
        // HSQLDB refuses its files for 10 s after a kill, because their owner might still run.
        properties = Map.of("hsqldb.lock_file", "false");
      }
      // H2 retries an insert of an uncommitted key in a busy loop, until its lock timeout.
      case "h2" -> {
        engineSettings.put(
            "connect", "SET LOCK_TIMEOUT 50" + (isDurable ? "; SET WRITE_DELAY 0" : ""));
        abortErrors += "|^(HYT00|90131)";
      }
      // DuckDB's errors have no SQLSTATE, and an internal one may quote a conflict.
      case "duckdb" ->
          abortErrors +=
              "|(?<!(INTERNAL|FATAL) Error(?s:.{0,999}))(Conflict on \\w+|write-write conflict|[Dd]uplicate key"
                  + "|Cannot CHECKPOINT: there are other)";
      default -> {}
    }
    statements.putAll(spec.statements());
    // The settings come first, so that the campaign's statement can change them.
    engineSettings.forEach(
        (name, settings) ->
            statements.merge(
                name, settings, (sql, prefix) -> sql.isEmpty() ? sql : prefix + "; " + sql));
    return new JdbcDialect(
        statements,
        abortErrors + (spec.abortErrors() == null ? "" : "|" + spec.abortErrors()),
        javaOptions,
        properties);
  }
}
