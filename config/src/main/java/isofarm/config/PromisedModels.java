package isofarm.config;

import java.util.List;

/** The model that each kind of target promises at each isolation level. */
public final class PromisedModels {
  private PromisedModels() {}

  public static ConsistencyModel getPromisedModel(
      TargetSpec target, IsolationLevel isolation, SettingReader settings) {
    if (isolation == IsolationLevel.REPEATABLE_READ && !target.protocol().isSql()) {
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

  /**
   * Returns the features with which {@code target} violates its {@code promised} model by design.
   */
  static List<String> listExemptFeatures(TargetSpec target, ConsistencyModel promised) {
    return promised == ConsistencyModel.SNAPSHOT_ISOLATION && ignoresConcurrentDeletes(target)
        ? List.of("delete")
        : List.of();
  }

  /**
   * Returns the levels that may run beside a stronger one. JDBC has no name for snapshot isolation.
   */
  public static List<IsolationLevel> listMixableLevels(TargetSpec target) {
    return target.protocol() == Protocol.JDBC || ignoresConcurrentDeletes(target)
        ? List.of(IsolationLevel.READ_COMMITTED)
        : List.of(IsolationLevel.READ_COMMITTED, IsolationLevel.SNAPSHOT_ISOLATION);
  }

  /**
   * Returns whether the target treats a delete and a concurrent insert of its key as unrelated
   * rows. Only between two serializable transactions does that cause no anomaly.
   */
  public static boolean ignoresConcurrentDeletes(TargetSpec target) {
    return target.protocol() == Protocol.POSTGRESQL;
  }

  private static boolean providesSnapshotIsolation(
      TargetSpec target, IsolationLevel isolation, SettingReader settings) {
    return switch (target.protocol()) {
      case RESP, JDBC, POSTGRESQL -> true;
      case MYSQL -> false;
      // A campaign has one model, which must hold under each alternative value.
      case MARIADB ->
          target.alternatives().keySet().stream()
                  .noneMatch(name -> name.matches("(?i).*innodb.snapshot.isolation"))
              && settings.isSettingEnabled(target, "innodb_snapshot_isolation");
      case H2 -> isolation == IsolationLevel.SNAPSHOT_ISOLATION;
    };
  }
}
