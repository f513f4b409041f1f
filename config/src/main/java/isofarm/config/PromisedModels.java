package isofarm.config;

import java.util.List;

/** The model that each kind of target promises at each isolation level. */
public final class PromisedModels {
  private PromisedModels() {}

  public static ConsistencyModel getPromisedModel(
      TargetSpec target, IsolationLevel isolation, SettingReader settings) {
    if (isolation == IsolationLevel.REPEATABLE_READ && target.protocol() == Protocol.RESP) {
      return ConsistencyModel.REPEATABLE_READ;
    }
    return switch (isolation) {
      case READ_COMMITTED -> ConsistencyModel.READ_COMMITTED;
      case REPEATABLE_READ, SNAPSHOT_ISOLATION ->
          providesSnapshotIsolation(target, isolation, settings)
              ? ConsistencyModel.SNAPSHOT_ISOLATION
              : ConsistencyModel.READ_COMMITTED;
      // H2 documents that its serializable level permits write skew.
      case SERIALIZABLE ->
          target.protocol() == Protocol.H2
              ? ConsistencyModel.SNAPSHOT_ISOLATION
              : ConsistencyModel.SERIALIZABLE;
    };
  }

  /** Returns the features whose use would cause false alarms. */
  public static List<String> listUnsoundFeatures(TargetSpec target, IsolationLevel isolation) {
    return maySkipWrites(target, isolation) ? List.of("delete") : List.of();
  }

  /**
   * Returns whether a write that changes nothing may act as no write, whereas the checker counts
   * it. In SQL that holds for a DELETE that matches no row, and for an update to the row's current
   * value. Only a serializable database makes the two indistinguishable.
   */
  public static boolean maySkipWrites(TargetSpec target, IsolationLevel isolation) {
    return target.protocol().isSql()
        && getPromisedModel(target, isolation, SettingReader.DECLARED)
            != ConsistencyModel.SERIALIZABLE;
  }

  private static boolean providesSnapshotIsolation(
      TargetSpec target, IsolationLevel isolation, SettingReader settings) {
    return switch (target.protocol()) {
      case RESP, JDBC, POSTGRESQL -> true;
      case MYSQL -> false;
      case MARIADB -> settings.isSettingEnabled(target, "innodb_snapshot_isolation");
      case H2 -> isolation == IsolationLevel.SNAPSHOT_ISOLATION;
    };
  }
}
