package isofarm.config.sql;

import isofarm.config.Protocol;
import java.util.List;

/**
 * The statements that precede the steps of a schedule on a SQL server. The adapter runs them, and
 * exports repeat them.
 *
 * @param createTable creates {@link #TABLE}, whose keys sort bytewise, unless it exists
 * @param sessionSetup what each session runs after it connects
 */
public record SqlSchema(String createTable, List<String> sessionSetup) {
  public static final String TABLE = "isofarm_kv";

  /** Starts the reply to a statement that the adapter cancelled because it closed a lock cycle. */
  public static final String DEADLOCK_VICTIM_REPLY = "ABORTED deadlock victim";

  /** Returns the literal that names the prepared transaction of {@code session}. */
  public static String formatTransactionId(int session) {
    return "'" + TABLE + "_" + session + "'";
  }

  /**
   * Lock timeouts are disabled, because they would make a schedule depend on timing. InnoDB without
   * deadlock detection needs one, and gets the shortest.
   */
  public static SqlSchema forProtocol(Protocol protocol) {
    String create = "CREATE TABLE IF NOT EXISTS " + TABLE;
    return switch (protocol) {
      case POSTGRESQL ->
          new SqlSchema(
              create + " (k bytea PRIMARY KEY, v bytea NOT NULL)",
              List.of(
                  "SET bytea_output = 'escape'",
                  "SET standard_conforming_strings = on",
                  "SET deadlock_timeout = '1d'"));
      case MYSQL, MARIADB ->
          new SqlSchema(
              create + " (k VARBINARY(256) PRIMARY KEY, v MEDIUMBLOB NOT NULL) ENGINE = InnoDB",
              List.of(
                  "SET innodb_lock_wait_timeout = IF(@@innodb_deadlock_detect, 86400, 1)",
                  "SET completion_type = NO_CHAIN, sql_safe_updates = OFF, sql_select_limit = 18446744073709551615"));
      // Only on an integer primary key does H2 wait for a concurrent insert of the same key. On any
      // other unique index it retries in a busy loop, which no probe can tell from progress.
      // H2 detects a write conflict by comparing rows, so write_id makes equal values differ.
      case H2 ->
          new SqlSchema(
              create
                  + " (k VARCHAR(256) NOT NULL, v VARCHAR NOT NULL, key_hash BIGINT PRIMARY KEY,"
                  + " write_id DOUBLE INVISIBLE DEFAULT RAND());"
                  + " CREATE INDEX IF NOT EXISTS "
                  + TABLE
                  + "_k ON "
                  + TABLE
                  + " (k)",
              List.of("SET LOCK_TIMEOUT 86400000"));
      case RESP, JDBC ->
          throw new IllegalArgumentException("protocol " + protocol + " has no SQL schema");
    };
  }
}
