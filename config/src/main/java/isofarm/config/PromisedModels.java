package isofarm.config;

import java.util.Locale;
import java.util.Set;

/** The model that each kind of target promises at each isolation level. */
public final class PromisedModels {
  private PromisedModels() {}

  public static ConsistencyModel getPromisedModel(TargetSpec target, IsolationLevel isolation) {
    return switch (isolation) {
      case READ_COMMITTED -> ConsistencyModel.READ_COMMITTED;
      case REPEATABLE_READ, SNAPSHOT_ISOLATION ->
          providesSnapshotIsolation(target, isolation)
              ? ConsistencyModel.SNAPSHOT_ISOLATION
              : ConsistencyModel.READ_COMMITTED;
      // H2 documents that its serializable level permits write skew.
      case SERIALIZABLE ->
          target.protocol() == Protocol.H2
              ? ConsistencyModel.SNAPSHOT_ISOLATION
              : ConsistencyModel.SERIALIZABLE;
    };
  }

  private static boolean providesSnapshotIsolation(TargetSpec target, IsolationLevel isolation) {
    return switch (target.protocol()) {
      case RESP, POSTGRESQL -> true;
      case MYSQL -> false;
      case MARIADB ->
          Set.of("on", "true", "1")
              .contains(
                  target
                      .settings()
                      .getOrDefault("innodb_snapshot_isolation", "")
                      .toLowerCase(Locale.ROOT));
      case H2 -> isolation == IsolationLevel.SNAPSHOT_ISOLATION;
    };
  }
}
